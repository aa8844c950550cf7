# A deploy of the earlier release could be recorded and never finished

- **Ids.** operator 27
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A host asked for a consent that no deploy showed.
- **Cause.** The host took it for granted that the deploy had shown the same losses as it found itself.
- **Fix.** It names those losses when a deploy begins, and after it has refused a change. A repeat with `--accept-loss` then agrees to them. The first fix did only the second. If the primary moved in between, as in 1 run of 40, the repeat found no changes and exited with 0. A deploy with no changes now fails there too.
- **Tests.** `UpkeepTest` in tests/e2e/deploy/test_upkeep.py.
