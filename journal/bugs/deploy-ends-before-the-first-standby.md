# A deploy of first standbys ends before they have a copy

- **Ids.** leads 46, H26
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** A death just after it left no takeover, and no resume worked.
- **Cause.** The deploy waited only for hosts that leave.
- **Fix.** It waits for a standby if a host for one is in service, and exits with 1 if none comes.
- **Tests.** `test_a_deploy_of_first_standbys_ends_only_once_one_has_a_copy` in `tests/e2e/reshape/test_members.py`.
