# A panel's own stop hides another client's in the same scan

- **Ids.** wires 7
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** A panel had sent a stop and a start. Another client's stop entered the same scan just before the panel's, and the start was made.
- **Cause.** Only the last stop of a scan is dated.
- **Fix.** Such a stop does not count as seen by its connection, so the panel must connect again to start.
- **Tests.** `WaitingWrites.APanelsStopHidesNoOtherClientsOfTheSameScanFromItsConnection`.
