# An unfinished stand-in runs if its lines end in a lone CR

- **Ids.** values 24
- **State.** Fixed.
- **Found by** a model tester of values.
- **How it showed.** `vplc run` ran it.
- **Cause.** Its marks were looked for in lines that end in LF.
- **Fix.** Any line end counts, as in the compiler.
- **Tests.** `Surveys.AnUnfinishedStandInIsRefusedWithAnyLineEnds`.
