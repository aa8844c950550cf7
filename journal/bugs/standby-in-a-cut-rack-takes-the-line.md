# A standby in a rack that is being cut off takes the line from a sound primary

- **Ids.** overload 6, machines 1, K51
- **State.** Fixed.
- **Found by** a run on 30 machines, and a model tester of overload.
- **How it showed.** A rack lost the other hosts, and 0.2 s later the couplers. A line whose first standby was in that rack had no outputs for the whole cut, though its primary and second standby kept each other and the couplers.
- **Cause.** A copy that hears no other host waits, so that its partners win. But a rack mate counted as such a host.
- **Fix.** A copy with seats in other racks must hear one of those, or it waits until the outputs can wait no longer.
- **Cost.** If every other rack has died, a takeover comes up to half a period later, and still within the watchdog. [A cut between two copies](kb17-staggered-cut.md) stays a limit.
- **Test.** `BadNetwork.AStandbyInARackThatIsBeingCutOffLeavesTheLineToTheOthers`.
