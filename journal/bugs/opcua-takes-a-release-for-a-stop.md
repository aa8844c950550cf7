# `vplc-opcua` takes the release of a button for a stop

- **Ids.** wires 2, wires 3
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** A double click on Start counted once. A start that waited behind a release was made after another client's confirmed stop, in 6 tries of 6.
- **Cause.** The list of exposed tags did not say which are `momentary`. So FALSE passed for the button's stop value, dropped the writes ahead of it, and dated the next start.
- **Fix.** The list says so, and a release is neither a stop nor a start.
- **Tests.** `opcua/test/write.js`.
