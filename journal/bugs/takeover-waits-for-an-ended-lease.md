# A takeover soon after a shorter period froze the devices

- **State.** Fixed.
- **Ids.** takeover 15
- **Found by** a model tester.
- **How it showed.** Four seconds after a change from 3 s to 50 ms, a drain held the outputs for 4.2 s.
- **Cause.** A successor allowed for a lease of the old period from the last scan that it took.
- **Fix.** A copy that has missed no scan waits only until the last long lease has ended, which is 0.4 old periods after the change. `spec/periods` has the rule. A copy that was filled within two old periods of the change, or has followed another's takeover in them, still waits up to 1.4 old periods.
- **Tests.** `NewPeriod.ATakeoverWaitsOnlyUntilTheLastLongerLeaseHasEnded`.
