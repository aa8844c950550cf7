# KB23: on three hosts, named tokens got 503 after a restart beside a dead host

**Fixed** where two hosts have outlived the third by about 20 s. **Open** where two go down closer together, or all three do. **Found by** the feature's author, as a stated limit.
In the open case the plant's own two tokens work, the host raises an alarm, and `vplc token trust` ends it.

**Cause.** The restarted host may have an old disk, and may have confirmed a revocation with the dead one.

**Fix.** The two that run make a pact that no change counts without both, so each can vouch for the other. journal/access.md has the rules.

**Cost.** If one of the two fails within about 4 s of the third's return, `issue` and `revoke` exit with 1 until it is back. A change on two of three hosts needs both to have caught up.

**No fix** for the rest. Take two runs. In one, c and b crash together, and b restarts. In the other, a is cut off at that moment, b and c confirm a revocation, c dies,
b crashes and comes back with its disk as of that moment, and the cut heals. If b is away for longer than the 2 s lease, which such a revocation waits out, a and b have seen the same in each, and in the second they must refuse the token.
So one of three things has to go: revoking with any one host away, old disks, or tokens after such a restart. The last costs only time. A second model checked this argument against `src/api/token_keeper.cpp`, before there were pacts.
The 10 s before a pact is offered could be less, but then each restart of a host would make one, at the cost above.

**Tried.** A mark in `/dev/shm` was built and taken out (journal/access.md). A refused connection is no proof of when b ended, since a firewall gives one too.

**Tests.** `test_token_pact`, and `TokenPact` in tests/api, which also runs 2,000 random histories of cuts, late answers and lost disks. The Spin models and the simulator hold no tokens.
`TrustTest.test_it_is_not_needed_after_a_restart_beside_a_dead_host` in tests/e2e/test_token_lists.py kills both at once, and is expected to fail.

## Checked by a second model

**It still holds with pacts.** Host a loses both others at once in each run, so it has made none, and b and c may confirm without it. It covers two hosts that go down together. How much of the 20 s remains is a choice, as said above.
A plant with etcd has a voter outside the hosts, but revoking would then need etcd.
