# A drained host becomes a standby at the next takeover

- **Ids.** core5 4
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A standby's host was drained, and the primary died later. The new primary took the drained host as its standby, and said `protected`.
- **Cause.** It recruits the third copy of the last epoch unasked, and only a closed or departing seat refused.
- **Fix.** A draining seat ignores records once it has no base, as a closed one does. To the primary that is a broken link, which the models allow. At first only a seat with no copy did so, and a dismissed copy lingers for 10 s.
- **Test.** `Group.ADrainedHostTakesNoCopyAtTheNextTakeover` and `Group.ADrainedHostTakesNoCopyInTheSecondsAfterItsDrain`.
