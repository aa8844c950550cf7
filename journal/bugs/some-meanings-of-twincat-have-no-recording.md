# Some meanings of TwinCAT have no recording

- **Ids.** J10
- **State.** Open.
- **Found by** a model tester of programs.
- **How it showed.** It has not. Macro steps, and parallel branches that end in a jump, follow manuals and single programs. TwinCAT is taken to compute as CODESYS does.
- **Cause.** No recording of those is known.
- **Fix.** Not tried, since another rule would be a guess. `vplc check` names each use.
- **Test.** None. Nobody can reproduce a difference without those tools.
