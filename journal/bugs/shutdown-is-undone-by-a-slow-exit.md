# A host that is slow to exit is started again after a shutdown

- **Ids.** outside 1
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** With the name servers silent, each host exited with 1 after 21 s, systemd started it again, and the machine ran.
- **Cause.** The host waited for its thread of look-ups, and the limit on its exit ignored `--shutdown-status`.
- **Fix.** Once a shutdown is ordered, every way out has that status: the limit, and an exception too. Look-ups run on a thread that nobody waits for.
- **Tests.** `test_a_host_that_is_shut_down_waits_for_no_name_and_keeps_its_status` in `tests/e2e/hosts/test_slow_names.py`.
