# With one standby, a stall and a death lose the controller

- **Ids.** J49
- **State.** Open.
- **Found by** the simulator, and a model tester: `history/kb20_stall_then_death_loses_controller`. KB20, N90.
- **Cause.** A client's call made the lone owner seal, which took from the stalled standby its right to rescue. A seal for a learner does the same, a round trip before that learner is paired.
- **Fix.** For clients: a scan that a voter has applied is secure with no seal, since a rescue needs every voter and that scan. The model has the rule as `tell_applied`, and `no-answer-if-applied` and `no-applied-by-owner` show that it needs both of its conditions. For short stalls, see [N113](n113-short-stall-then-death.md).
- **Open.** A death between the seal and the pairing, or within another step of a takeover. A stall of over 500 ms, or one in which the standby's socket overflowed, on two hosts.
- **Tried,** in a copy of the model that was not kept: pair the learner first, keep the heir as a second rival, and seal afterwards. With one pairing nothing breaks, in four searches of 1.9 to 4.4 million states.
  With two it breaks `alone_if_sealed`. An owner that was deposed long ago pairs a new life at the seat that the voters know as heir, and that life can rescue beside a sealed owner. The seal had kept it from that.
  This is the [stale pairing](../../docs/internals/model.md#a-stale-pairing), with no member whose word could rule it out.
- **To try next.** Pair only once a voter, asked after the learner was found, has promised no higher epoch. That would put a third kind of group on the path of every recovery with one standby, for a window of one round trip in a double fault.
- **Test.** `LastHost.IsRescuedByAStalledStandbyThoughAClientHasRead`, and for the rest `KnownBugTakeover.ADeathJustAfterASealLosesNothing`.

## With two standbys, in an overload

One of six stretched drills of the whole plant, on an overloaded machine, ended with a controller lost. Its log was not kept, so what follows can explain that run and is not shown to.

The simulator ran 35,000 histories of six hosts and two standbys. All hosts kept stalling, for up to 2, 4, 10 or 30 periods, and one was killed and restarted. About a quarter also had late or lost packets.

| The killed host was | Controllers that did not go on |
|---|--:|
| A primary that showed `protected`, in 26,050 histories | 0 |
| A standby, a learner or without a live copy | 0 |
| A primary that showed `degraded` | 181 |
| A candidate | 10 |

Twenty were traced.

- With stalls alone there were 11. The primary had no member left, and in ten it had just sealed, as above. Test: `KnownBugTakeover.ADeathWhileBothStandbysStallLosesNothing`.
- The other nine had late votes, and the host died during its claim or before it had paired anyone. In eight, another copy gave up because a claim was overdue. No test has that.

On real processes, about twenty drills of six hosts ran on two CPUs beside busy loops, and no status showed `lost`. One report still counted 13 controllers as lost.
All had been protected again after its only kill, and the plant had then [collapsed](kb27-slow-spell.md). A report counts a controller whose couplers are left without outputs at the end, whatever the cause.

## With stock devices

A run with OpENer at 20 ms ended with no takeover, though the dead primary's last log line said `protected`. Its standby claimed from the primary's next epoch, which that log did not have. So the primary had died within the log's 50 ms of a claim of its own.

On three hosts the voters are the hosts' own witnesses. A rescue needs every voter, so none can follow a death. The controller is therefore lost if its primary dies after a claim and before it has paired a standby, or while it has dropped a stalled host's witness and is its own only voter.

| Stalls of up to 6 periods on all hosts, and then the primary's death | Deaths | Lost |
|---|--:|--:|
| 0.7.0, with OpENer at 20 ms | 14 | 6 |
| 0.8.0, the same | 53 | 10 |
| The simulator, with fewer stalls | 9,960 | 772 |

In the simulator, none of those 772 primaries showed `protected` as it died. On real processes `vplc resume` brought each controller back.

Two rules ended most of these in the simulator, and **were taken out again** for the price below. They are in [a patch](../spared-witness.patch), with their model and test. The history was three stalls of up to 6 periods on any of three hosts, and then the primary's death, with 1,500 seeds.

| Rule | Lost, of about 1,470 deaths |
|---|--:|
| As before | 445 |
| A rescue does without the witness of the copy's only rival, and that witness neither seals nor applies frames for its own seat | 193 |
| Besides, a silent witness of three stays in the roster for 500 ms and three periods | 10 |

Those two rows are of the first form of that rule, below. The last ten died between a seal and a pairing. The model has the first rule as `own-witness`. It must be the only rival: a standby with a sibling loses a scan, in `no-spared-for-only-rival`.

At first the primary's own witness still applied its frames, and only counted for nothing. The model passed that, with one scan and a check of every voter. Two of 20,000 simulated histories with cuts then took an output back.
A cut-off primary had run ahead at its own witness, and the code, which looks only at the highest cycle, let it rescue over the scans of its successor. Voters must all lie on one history.

The price is in a second death on three hosts, within half a second of the first. A primary used to outlive that of its last partner, alone, and now it needs a resume. Its stock devices dropped out either way.
The second rule also made a cut-off primary's promise reach the new primary sooner. A claim could then begin just after a record had left, and degrade a scan, so it now waits for that record's acknowledgement.

A model tester measured that price on real processes, with no couplers and a period of 100 ms. With the standby and then the third host dead 0.15 or 0.3 s apart, release 0.7.0 ran on, and this one needs a resume. In the other order both do, and from 0.6 s on neither does.

That tester saw no gain either: 2 of 55 deaths after stalls and cuts needed a resume on 0.7.0, and 4 of 110 with the rules. The first rule alone has not been tried for the price.
