# A faster controller that is added shares the slow ones' thread

- **Ids.** deploy 23
- **State.** Open.
- **Found by** a model tester of deploys.
- **How it showed.** Beside a long scan at 2 s, a new controller at 40 ms had a takeover in each slow scan.
  One that went from 100 ms to 2 ms beside a `scan_cost` of 25 ms had some 50 takeovers in 4 s, and tripped. The deploy gave no warning, and `vplc check` said that the load fits.
- **Cause.** Running controllers keep their class, so none is free above them.
- **Fixed in part.** A deploy is refused if a `scan_cost` would then be longer than the period of another controller on its thread: `Reshape.AFasterControllerMayNotJoin*`. It names other `hosts` as the way out.
- **Open.** A deploy does not time programs, so it sees only a `scan_cost` that is written down. And the faster controller still has no thread of its own.
  A lane's number gives its port, its priority and its share of the link, so a running controller would have to change its lane. A stopped one could, but hosts tell a new run only by other settings, and the slow controller's are the same.
- **Test.** tests/open/test_revisions.py has the expected failure `test_a_faster_controller_gets_a_thread_of_its_own`.
