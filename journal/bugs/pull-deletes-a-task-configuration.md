# A pull deletes a CODESYS application's task configuration

- **State.** Fixed.
- **Ids.** operator 17.
- **Found by** a model tester.
- **How it showed.** After a rollback to the rules of 0.7, a pull deleted `TaskConfiguration.json` and a type. A task of 500 ms then ran every 50 ms.
- **Cause.** Those rules pass over such files, so the revision lacks them.
- **Fix.** A pull spares each file that the running revision's rules pass over.
- **Tests.** `test_a_pull_spares_what_the_running_rules_pass_over` in `tests/released/test_released.py`.
