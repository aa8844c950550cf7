# Deploys by 0.7.0 leave a folder's base wrong

- **State.** Fixed.
- **Ids.** operator 23, H37.
- **Found by** a model tester.
- **How it showed.** After a deploy by 0.7.0 from the same folder, a pull overwrote an edit that put the earlier text back. A stale clone could pass for current on a file system with no creation times.
- **Cause.** Release 0.7.0 notes no base, and the date of its last deploy stood in for one.
- **Fix.** Dates no longer count. A plant now rolls only from 0.8.0, which moves the base as this release does. A 0.7.0 command that is used beside either still moves none, and the text that a pull then replaces is in a stored revision.
- **Tests.** `test_the_date_of_a_deploy_is_no_base` in `tests/e2e/deploy/test_pull_conflicts.py`. `test_a_pull_keeps_an_edit_after_a_deploy_by_the_release` in `tests/released/upgrade_cases.py` holds the new pair.
