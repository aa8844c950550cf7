# A host that has missed a move takes the tie-breaker away

- **Ids.** seats 7
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** After its return the controller was degraded, began an epoch in each scan, and did not outlive its primary.
- **Cause.** It offered to take a copy and a vote, but could answer no member that its layout lacked.
- **Fix.** A seat whose layout has no number for some member offers neither. It was not enough to refuse copies. A layout that has an empty seat for each such member does not show this.
- **Tests.** `Members.OneThatHasMissedAMoveIsNoWorseThanOneThatIsOff`.
