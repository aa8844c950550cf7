# Nothing proves an adapter's outputs, or the age of its inputs

- **Ids.** U28
- **State.** Open for the first connection of a run, and for the age of inputs.
- **Found by** a model's review of the journal.
- **How it showed.** The program ran on for 10 s while no outputs arrived. Inputs that were 3 s late counted as fresh.
- **Cause.** EtherNet/IP acknowledges no outputs, and its inputs carry no time.
- **Fix.** Such an adapter is [no longer called safe](holding-adapter-is-called-safe.md). The rest needs explicit messages over TCP. Sequence numbers are not enough, since a queue that grows looks like an adapter whose timer is slow.
- **Test.** `test_an_adapter_that_gets_no_outputs_is_noticed` shows the first cause. None yet shows late inputs.
- **Since.** A connection after a trip has an alarm until it is proven, and one after a starved one is out of service until then: `NoOutputs` in `tests/e2e/devices/test_firewall.py`. See [evidence-from-devices.md](../evidence-from-devices.md).
- **Tried and undone.** A check of the inputs' lag [tripped sound adapters](slow-adapter-with-no-tcp-trips.md). Its patch has a test that shows late inputs.
