# A deploy advises a stop of the plant, and is refused again after it

- **Ids.** values 19
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** The same refusal came with `--stopped`.
- **Cause.** The plan was always that of an online change.
- **Fix.** With `--stopped` it is that of a start.
- **Tests.** `Upgrade.PlanForAPlantThatIsOffAsksOnlyAboutRetainedValues`.
