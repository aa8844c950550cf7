# An OPC UA session's stop waits behind its earlier press

- **Ids.** scada 12
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** `Run := FALSE` came 9.5 s late, behind a press that another client had cut short.
- **Cause.** The gateway repeated a write whose answer was final, and a stop waited for all earlier requests.
- **Fix.** The answer `unseen` ends a write. A request with a stop waits 250 ms at most.
- **Tests.** `opcua/test/write.js`.
