# A CFC that runs by its wires is run by its list

- **Ids.** engineer 24
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** With `order = "file"`, a stop came a scan late.
- **Cause.** The chart's `UseExplicitExecutionOrder` was not read.
- **Fix.** One that says false is refused, and one that says true needs no setting.
- **Tests.** `Cfc.EachBoxAndOutputTakesItsTurn`.
