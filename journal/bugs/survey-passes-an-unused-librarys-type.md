# The survey passes a project that a run refuses

- **Ids.** engineer 13
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A block that nothing used declared a `Tc2_System.DRAND`.
- **Cause.** Outside a survey the parser refused it, before unused code could be left out.
- **Fix.** Both leave it to the checker.
- **Tests.** `Surveys.AgreeWithARunOnALibrarysTypeThatNothingUses`.
