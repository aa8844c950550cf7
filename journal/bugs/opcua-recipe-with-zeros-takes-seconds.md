# An OPC UA request with stops among its values takes a scan for each

- **Ids.** presses 4
- **State.** Fixed.
- **Found by** a model tester of the new order of commands, on real processes. No release had it.
- **How it showed.** A request of 60 speeds, of which every second was 0, took 6 s at a period of 100 ms. It had taken 0.4 s.
- **Cause.** Stops and other values are not sent side by side, so each change between the two waited for an answer.
- **Fix.** The stops amid a request are sent together, after the values between them. Nothing gets behind a stop that it came before.
- **Tests.** `opcua/test/write.js`.
