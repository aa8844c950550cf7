# A plant of 0.4.0 that was never deployed does not pair if its `initial` feeds another value

- **Found by** a model tester of the language's fixes, with `upgrade_without_revision`, which skips step 1 of the upgrade.
- **How it shows.** The upgraded host lacks the running program, so a drain fails. Going on restarts the controllers. With a revision, the hosts pair.
- **Cause.** Files are read by the newest rules, by which [`initial` reaches what is worked out from it](initial-misses-dependants.md). So the two releases make different initial images.
- **Done.** No code changed: files do not say which release they were written for, and every mended rule of the language has this effect. Step 1 already asked for a deploy. It now names `initial`, and says what skipping it costs.
- **Test.** `Initial.ReachesWhatIsWorkedOutFromIt` shows that a stored revision keeps its image.
