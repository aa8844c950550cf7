# An MQTT stop that also releases a button is not taken for a stop

- **Ids.** scada 18
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** `Stop = true` with `Start = false` cancelled no waiting start, and came 6.6 s late.
- **Cause.** A release counted as a value that is no stop.
- **Fix.** It counts for nothing, in the node and at the primary.
- **Tests.** `IsAStopOnlyWithNothingButStopValues` in `tests/mqtt/errands_test.cpp`.
