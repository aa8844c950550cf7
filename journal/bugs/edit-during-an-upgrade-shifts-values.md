# An edit that meets a state of 0.6.0 shifts what was stored by number

- **Ids.** operator3 19
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** An enumerator or a network was inserted during the upgrade's stop. A product then had another's recipe, or a saw the pump's latch.
- **Cause.** The deploy compares two new layouts, but the start carries from the stored one, which does not say what its numbers stand for.
- **Fix.** Such a state starts unasked only under the program that stored it, which its ledger names by id and by revision. A backup with no legend needs `--by-position`. See [values after a change](../values-after-a-change.md).
- **Test.** `Upgrade.AsksBeforeAnEditShiftsWhatWasStoredByNumber`, `SlotTest.GivesValuesThatWereStoredByNumberOnlyToTheProgramThatStoredThem` and `Restore.TakesAnIndexThatNoLegendExplainsOnlyIfToldTo`.
