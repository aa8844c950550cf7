# A deploy of the earlier release could be recorded and never finished

- **Ids.** operator 27
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A host asked for a consent that no deploy showed.
- **Cause.** The host took it for granted that the deploy had shown the same losses as it found itself.
- **Fix.** Once it has refused a change for want of consent, it names the losses in its holdings. A repeat with `--accept-loss` then agrees to them.
- **Tests.** `UpkeepTest` in tests/e2e/deploy/test_upkeep.py.
