# `vplc deploy --sign` was refused between the commit and the next deploy

- **Ids.** operator 30
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** It said that the files differed, which they did not.
- **Cause.** It read them by the new rules, and counted that as a change.
- **Fix.** It goes by the rules of the newest revision.
- **Tests.** `Recoveries` in tests/released/upgrade_revisions.py.
