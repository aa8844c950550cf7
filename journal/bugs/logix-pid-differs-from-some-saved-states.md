# Logix PID differs from some saved states

- **Ids.** J9
- **State.** Open.
- **Found by** a model tester of programs.
- **How it showed.** One update from each of 125 [saved states](../logix.md) gave the saved result in 115. Three of the others are unexplained.
- **Cause.** Not known.
- **Fix.** Not tried, since another rule would be a guess. `vplc check` names each use.
- **Test.** None. Nobody can reproduce it without a Logix controller, since an export lacks the inputs of the last update.
