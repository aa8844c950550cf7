# Some meanings of Logix and PackML have no recording

- **State.** Open.
- **Found by** a model tester of programs.
- **How it showed.** It has not. The soaks and modes of `RMPS`, the timeout of `MSG`, and the version of an edited rung that runs were written from memory of their manuals. The manual of `PML_StateMachine` leaves some cases open.
- **Cause.** No recording of those is known, and [only parts of the manuals](../real-projects.md#what-no-source-confirmed) could be opened.
- **Fix.** Not tried, since another rule would be a guess. `vplc check` names each use.
- **Test.** None. Nobody can reproduce a difference without those controllers.
