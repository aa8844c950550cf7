# KB23: on three hosts, named tokens get 503 after a restart beside a dead host

**Open.** **Found by** the feature's author, as a stated limit. The plant's own two tokens work, the host raises an alarm, and `vplc token trust` ends it.

**Why no rule tells it from the bad case.** Take two runs. In one, c dies, and b crashes and restarts. In the other, a is cut off, b and c confirm a revocation, c dies,
b crashes and comes back with an old disk, and the cut heals. Both a and b have seen the same in each, and in the second they must refuse the token. So one of three things has to go:
revoking with any one host away, old disks, or tokens after such a restart. The last costs only time.

**Checked** by a second model, which did not write the argument, by reading it against `src/api/token_keeper.cpp`. The Spin models hold no tokens. **It holds,** with two conditions that it leaves unsaid.
Host a must lose c at the same moment in both runs, and b when it crashes in the first. And b must be away for longer than the 2 s lease, which a revocation without a waits out. In the second run b's disk is put back to that moment.
It shows that some such restart must stop named tokens, and not that each must. If a and b have outlived c together, the vote under **Next** tells the runs apart, so the usual case has a fix.
An old disk at b would not undo that vote, because b must hear a to catch up. A voter outside the hosts would also do.

**Tried.** A mark in `/dev/shm` was built and taken out (journal/access.md). On paper, a restarted host may catch up from one whose lease still runs, but that covers only restarts of under 2 s, and no reboot.

**Next.** Let a and b vote c out while both run, so that no revocation counts without a. That covers a restart long after c's death, and costs revocations when c is back and a is down.

**Test.** `TrustTest.test_it_is_not_needed_after_a_restart_beside_a_dead_host` in tests/e2e/test_token_lists.py is expected to fail.
