# After the roll, no backup succeeds beside event tasks whose runs overlap

- **Ids.** carry 6
- **State.** Fixed.
- **Found by** a model tester of the fixes to carried values.
- **How it showed.** Each backup failed after 10 s with the advice to repeat it. Release 0.8.0 gave one at once.
- **Cause.** A backup waits for a scan with no run under way, and event tasks of the rules of 0.8 cannot be held back.
- **Fix.** For such a program a backup waits 3 s, then takes the values as they are, and says so. A restore or a deploy that fails names `vplc stop`.
- **Tests.** `OverlappingEventsTest` in `tests/released`.
- **Left.** A restore needs that stop until the first deploy with the rules of 0.9, since it would be mixed with half a run.
