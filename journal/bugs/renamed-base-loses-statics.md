# A renamed base block or PROGRAM loses its `VAR_STAT`

- **Ids.** values 14
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** Serial numbers began again at 1.
- **Cause.** A unit's new name was learned only from an instance of that very unit.
- **Fix.** A unit that has gone is paired with the one new unit that has such variables of the same names. If there are several, the deploy asks.
- **Tests.** `OnlineChange.KeepsTheStaticsOfARenamedBaseOrProgramOrAsks`.
