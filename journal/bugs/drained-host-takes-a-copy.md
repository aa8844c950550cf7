# A drained host becomes a standby at the next takeover

- **Ids.** core5 4
- **State.** Open for the first seconds after the drain, and fixed after those.
- **Found by** a model tester of the core.
- **How it showed.** A standby's host was drained, and the primary died later. The new primary took the drained host as its standby, and said `protected`.
- **Cause.** It recruits the third copy of the last epoch unasked, and only a closed or departing seat refused.
- **Fix.** A drained seat with no copy takes none. To the primary that is a broken link, which the models allow. A dismissed copy lingers for some seconds, and is still taken back meanwhile.
- **Test.** `Group.ADrainedHostTakesNoCopyAtTheNextTakeover`, and the expected failure `KnownBugDrain.AHostTakesNoCopyInTheSecondsAfterIt`.
