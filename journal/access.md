# Named tokens, and replacing the host key

A plant had two tokens. `operate.token` did everything, and the key that signs programs derives from it, so a
panel that wrote one setpoint could also choose the code. The audit log had whatever name the client gave.
Replacing `host.key` meant stopping every host and field together. Options below were weighed on paper, and only the chosen ones built.

## Where the list of tokens lives

The hard part is revocation. A host that was down, frozen or restored from a backup must not take a revoked token, even once.

| Option | Why not |
|---|---|
| Signed tokens that expire | Revocation waits for the expiry, and short lives need a service that renews them |
| In the revisions | Issuing would need the right to deploy, a rollback would bring a token back, and a plant that runs from files has none |
| In etcd | Most plants have none, and operators would lose access when it is down |
| Pushed to each host's disk | A host that missed the push, or has an old disk, takes the token for good |
| Raft among the hosts | No order is needed: an entry is only added or revoked, so lists merge |
| **Merged lists, a quorum and a lease** | Chosen |

Of V registrars, a change is saved on W = ⌊V/2⌋ + 1. A host compares with R = V − W + 1, so the two sets meet. It then takes named tokens for 2 s
from when it *began* to ask, by a clock that runs on while it is frozen. The command waits those 2 s out unless every host has confirmed.

Three things were wrong in the first draft:

- **A majority for the lease too.** With two hosts, one death would have locked every operator out. R is 1 there, and it is revoking that needs both.
- **Counting a restarted host.** It may be one of the W and have lost its disk, and an old disk looks like a good one. So it counts only once it has heard R + 1
  registrars, itself included, or R that have caught up. `test_an_old_or_empty_disk_does_not_bring_it_back` builds the case: two of three hosts lack the revocation.
  The price is that in a plant of three, a restart beside a dead host stops named tokens. No rule can tell that from the bad case, so a person decides, with `trust`.
- **All hosts as registrars.** One `vplc status` with a named token makes every host compare: 89,700 calls at 300 hosts. With seven it is 2,093.

A way round that price was built and taken out again. A host that had caught up left the digest of its list in `/dev/shm`, and a new process whose disk matched
that mark counted at once. Named tokens then outlasted a restart of the process beside a dead host, though not a reboot. But the mark only shows that this
machine's disk is as this machine left it. Let host1 run on another machine for a while and confirm a revocation with host2, which host3 misses. Back on its first
machine, with host2 down, it matches its old mark, and it and host3 take the revoked token. That was found by reasoning, not in a run. A failure may cost time but never a right answer, so
a host catches up after every start. `test_too_few_hosts_confirm_nothing_until_they_are_trusted` fails with such a mark.
Voting the dead host out was built and taken out as well, since it [revived revoked tokens](bugs/kb23-restart-beside-dead-host-stops-tokens.md).

A host compares when a named token is shown and half the lease is gone, and sends only a digest if the lists agree. At first that was the only time, which lost
revocations with disks: registrars now also compare at their start and every 2 s (bugs/n16-revoked-token-works-again.md).

Measured with 30 hosts on loopback, on 16 CPUs of a busy machine, one run each:

| | 2 tokens | 4,000 tokens |
|---|---|---|
| A call that must first compare | 13 to 19 ms | 10 to 23 ms |
| Any other call, with `read.token` and with a named one | 6.7 and 8.2 ms. In an earlier run 8.1 and 8.3 | |
| `vplc status` with a named token, every lease run out | 0.13 s | |
| `issue` | 0.11 s | 0.3 s. It was 2.7 s while it sent every host the whole list |
| `revoke` beside a frozen host | | 3.7 s. It was 11.3 s while each of three rounds waited 3 s for that host |

## Who signs

A deployer's own key, listed beside the token, would have had to stay trusted after its revocation, or hosts could not restart from that person's revisions. Fields
and 0.3.0 would have needed the list too. So a host signs for the holder, with the plant's key, and nothing that checks a signature has changed.
A deployer can have something signed and keep it for later. That needs write access to etcd as well, and each signature is in the audit log.

A relayed call carries the caller's token, and the host that makes the change checks it again. So no header can name a holder.

## The host key

| Option | Why not |
|---|---|
| A key number in the envelope | Changes the datagram, which third-party couplers and 0.3.0 read |
| Switch everywhere at an agreed time | At 2 ms, clocks a few ms apart trip couplers |
| Send the new key over the API | Whoever has the old secrets gets the new, and hosts would have to write their keys folder |
| Replace only the key between hosts | Coupler keys derive from the old key, so a leak would still drive outputs. It is `--hosts-only`, for couplers that hold one key |
| **Two keys for a while, from files, in four steps** | Chosen |

A field has no API, so nothing can ask which keys it has. It therefore goes over *before* the hosts do, and its own answers are the proof: step 2 ends when no host
has had a datagram with the old key for a second and three periods. Silence proves nothing, which the first version missed: it went through all four steps beside a field that was not running. It now waits for
every coupler to be heard, and for the old key to be unheard for the watchdog time (bugs/n18-rekey-goes-on-without-proof.md). At step 4, each answer says whether its field still takes the old key (bugs/kb36-old-key-drives-outputs-after-rekey.md).

Outside a replacement a lane pays one test of a null pointer for each datagram, and a field nothing unless a tag is wrong. During one, a lane computes each incoming tag twice.
Three replacements in a row, on three hosts with six controllers at 2 ms and three at 10 ms, took 12.2 s. Of 161,478 outputs none went safe, and no host dropped a datagram.

Following the file blindly would have been a new hazard: someone who makes new keys for the next restart would cut running hosts apart. A process takes up only a file that still has its present key.
