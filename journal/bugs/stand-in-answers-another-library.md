# A stand-in answers another library's calls

- **Ids.** engineer 9
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** With a stand-in for `Basics.FLOOR`, `Tc2_Math.FLOOR` gave its result.
- **Cause.** Stand-ins were exempt from the test for clashes, whatever library they named.
- **Fix.** That is refused, like a clash with the project's own name, unless the stand-in names that library too or none.
- **Tests.** `Surveys.AStandInDoesNotAnswerForAnotherLibrary`.
