# KB23: on three hosts, named tokens get 503 after a restart beside a dead host

- **Ids.** J52
- **State.** Tried and failed.

The voter that "Next" weighs was [built and taken out](../access-fails-closed.md#etcd), since it could revive a token. **Found by** the feature's author, as a stated limit. The plant's own two tokens work, the host raises an alarm, and `vplc token trust` ends it.

**Why no rule tells it from the bad case.** Take two runs. In one, c dies, and b crashes and restarts. In the other, a is cut off, b and c confirm a revocation, c dies,
b crashes and comes back with an old disk, and the cut heals. Both a and b have seen the same in each, and in the second they must refuse the token. So one of three things has to go:
revoking with any one host away, old disks, or tokens after such a restart. The last costs only time.

**Checked** by a second model, which did not write the argument, by reading it against `src/api/token_keeper.cpp`. The Spin models hold no tokens. **It holds,** with two conditions that it leaves unsaid.
Host a must lose c at the same moment in both runs, and b when it crashes in the first. And b must be away for longer than the 2 s lease, which a revocation without a waits out. In the second run b's disk is put back to that moment.
It shows that some such restart must stop named tokens, and not that each must. If a and b have outlived c together, a vote of theirs could tell the runs apart, as tried below. A voter outside the hosts would also do.

**Tried.** A mark in `/dev/shm` was built and taken out (journal/access.md). On paper, a restarted host may catch up from one whose lease still runs, but that covers only restarts of under 2 s, and no reboot.

**A pact was built and taken out too.** No release has it. A host a that had heard b but not c for 10 s bound b, so that no change counted without both. Then a's word alone caught b up after a restart.
It passed 2,000 random histories of cuts, late answers and lost disks, none of which had a `trust` or a deploy. A model tester of access then broke it in three ways:

| Script | What happened |
|---|---|
| `stale_pact_revives_token_after_trust` | With a cut off, `trust` released b, and b and c confirmed a revocation. Then c died and b lost its disk. a came back and vouched for b: both took the revoked token, and refused a new one |
| `stale_pact_revives_token_after_deploys` | The same with no `trust`. A host was added and removed while a was cut off, which released b |
| `pact_blocks_revoke_long_after` | If a died at any time before c's return, b and c confirmed no change. The only way out was `trust` |

Only a could safely release b, and every way to go on without a released b behind its back. A revoked token that works is worse than a 503.

**Next.** A vote that runs out unless a's contact with b is unbroken ends with the very restart that it is for. Etcd as a voter was weighed and not built: b would catch up from a and etcd, and a revocation would count only with etcd or with all hosts.
Then `revoke` fails while a host and etcd are down, as when they share a machine. And etcd can be put back or edited, so the second run returns with a key deleted. Today etcd can only take a token away.
Any attempt must pass tests/e2e/access/test_token_absence.py, which has the first history above.

**Three more rules, in [a model](kb23-attempts.pml).**

| Host a vouches for b | Result |
|---|---|
| If b gave it its list as it stopped cleanly | A revocation is lost, after 42 states. Host b may have run again in between |
| For some time after it last heard b, and a revocation without a is confirmed only after as long | Lost after 120 states |
| The same, and the wait begins again whenever b loses the revocation | No violation in 202 states. With a shorter wait, it is lost |

The last was not built. To cover a server's reboot, every `revoke` beside a dead host would take minutes, just when a leaked token must be known to be gone.

**With `trust_disks = true`** the operator gives up the second of the three things, old disks. Two hosts of three whose lists are not blank then suffice: `test_nor_is_it_where_disks_are_trusted`.

**Test.** `TrustTest.test_it_is_not_needed_after_a_restart_beside_a_dead_host` in tests/e2e/access/test_token_lists.py is expected to fail.
