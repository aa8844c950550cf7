# Trips are miscounted

- **Ids.** U32
- **State.** Fixed.
- **Found by** our own review.
- **How it showed.** A trip is not counted if a coupler leaves under one primary and reboots under the next.
- **Cause.** Only the primary knew which couplers it drove.
- **Fix.** A new primary takes a coupler for driven if it has left the roster and its watchdog has yet to run out. The ledger already has both facts.
- **Test.** `TripsAroundATakeover.OneThatBeginsUnderAnotherPrimaryIsCounted`.
- **Cost.** A coupler that was locked before it fell silent counts once more, if the primary changes within its watchdog time.
