# A start beside a missing server

In release 0.7.0, nothing ran after a power cut if one server of six did not boot, or after a clean stop if one of three did not. A resume needed every seat, so more seats made it less likely.
The rules are now in [the protocol](../docs/internals/protocol.md#starting), and the model is `spec/absent`.
The first design, which the sections from [Writes](#writes) on describe, could lose a confirmed write. The next section has what replaced it.

## A silent host and an old disk

Release 0.7.0 promised that confirmed writes survive any crashes and one disk that is put back. The first design took that disk and the silent host as one fault, and lost a write when both came.
An outside check showed it, and the model had it as a limit.

**Why three or four seats cannot have both.** Two hosts of three or four may confirm a write, as the manual of 0.7.0 says. Copy the disk of b at time T. In one history the site loses power at T, and c does not boot.
In the other, all but b and c fail at T, those two confirm a write, the site loses power, and b's copy is put back. The disks that answer are the same. `limit-trusted-and-old` and `limit-four-and-old` are these histories.
With five seats, half are three, and a write needed their answers already. It now needs a third one's disk too, and then one of the three is always left to tell.

| Option | Result |
|---|---|
| The third disk gets every write while its host is up, and the two record when it is not | This was there already, as receipts. The record is on the two disks, so the copy lacks it. It narrows the copy to some seconds around the third's end, or to an outage, which is when backups are taken |
| A majority records which pair may write | With three seats the pair is the majority. With four it covers deaths one by one, but not two at once, as of a room |
| Four seats refuse writes on two disks | Not built. It would let them spare a seat, but the loss of one room of two would refuse every write and block healing |
| Couplers as the third record of a write | No proof. They forget in a power cut, and two hosts may write while cut off from them |
| See locally that the log was put back, by its inode and times | Not built. Release 0.5.0 did, and a snapshot of the volume defeats it. No counter outside the disk is there on every server |
| A witness's disk | It is a seat like any other, so two rooms of two and a witness are five |
| **Five seats spare one, and fewer need the operator's word** | Built. The word is `--force` for one resume, or `trust_disks` for the plant |

The price with five seats is that a write stays unconfirmed while only two disks work, where 0.7.0 confirmed it after 250 ms. That takes three hosts dead or with failed disks, of five, and four of six.

A model tester found that such a write had been refused already where the hosts are dead. What was new there is that `vplc stop` of a controller that may restart took 10 s, exited with 1, and said nothing of the outputs.
It now exits with 3 and names the remedy. A start, force or reset acts at once, but still takes 10 s to say that its outcome is unknown.

Three more holes of the same kind closed with it.

| Hole | Now | Model |
|---|---|---|
| A partner vouched for a host that restarted beside a dead one. After a forced resume and a disk put back, the old run then confirmed writes | Deleted. With `trust_disks` a whole log vouches for itself, which also covers a host that left before the dead one, and named tokens | `limit-trusted-log` |
| A coupler vouched for a clean end though it had been out of reach during a later start, or a hold | That start waits for the third disk or a coupler's promise. A hold needs all three. All segments must have stayed on | `absent-no-promise`, `absent-unwary-hold` |
| A witness's mark replaced its receipt for two disks, which could then both go back with only a stop to show for it | A resume needs a state with the mark's cycle | `confirm-witness-mark` |

At first only a seat with the final state asked for all three, and both disks had to have that state. But a run ends with one standby, so two missing hosts in three would have held up the start.

A restart also waits if fewer than half of the disks ended together. Hosts that went one by one leave a last one, which may have run on for any time.

## Writes

The old rule dated from when one disk could confirm a write. On three hosts or more, every confirmed write and stop now has two disks, so one silent seat hides none.

| Option | Result |
|---|---|
| Record at a majority which disks confirm writes | Not built. Each change of standby would wait for a majority's disks, and one silent seat needs no such record |
| Count the silent seat as one bad disk, and take the steps of a forced resume | Built. It needs no new message or record. The fence, the test of the disks and the pedigree were there already |
| Spare two of six, as for a dead rack | Not built. Both may be the disks of a write whose receipt nobody has: `absent-two-silent` |

The silent host may only be cut off, and still be driving the couplers. So the resume first sees their cycles stand still, and is refused if they are over 3 s ahead of its state.
That also refuses a host which outlived the others and then died. It looks the same as an old disk beside it, and `--force` is the way on.

If hosts are stopped one by one, the last has values that the others lack, and a restart without it would drop them after an orderly shutdown. The first design overlooked that, and an existing test of a late host showed it.
A standby that leaves in order now notes on its disk that the run went on. A power cut leaves no such note.

A state that turns up later is set aside only if it is over 3 s ahead. Servers seldom boot within 3 s of each other, so otherwise nearly every restart would leave a file and an alarm.

## Stops

The silent host may have outlived the others, and taken a stop that was answered as unsaved. No disk that answers can show that.

| Who resumes | Result |
|---|---|
| An operator | It begins stopped, and `--start` overrides that |
| `after_power_loss = "restart"` | It runs. To begin stopped would leave the line standing whenever one server boots slowly, which is worse than to wait as 0.7.0 did |

## A clean stop on three hosts

Let any two seats start by themselves from a clean end R. In one history c stays off after R. In the other, b and c start without a, confirm a write, and stop. Then b's disk goes back to R, and c stays off.
Seats a and b are the same in both. Any two sets that may start must share two seats, so of three seats at most one fixed pair could. It takes a record outside the disks, or somebody's word.

| Option | Result |
|---|---|
| Always start | Not built. A backup is most often taken during a shutdown, so R is the likeliest copy to be put back: `absent-no-coupler` |
| Start stopped | Not built. It saves the stop and loses the write. And a server that is a minute late would cost an operator's command, where today it costs that minute |
| A fixed pair may start, and the others need a coupler | Not built. After another pair's run and a reboot of the couplers, the fixed pair is wrong |
| A coupler that stayed on vouches | Built. The start is a resume with no lost scans, so it fences every coupler, as the rule needs: `absent-no-fence` |

With no such coupler it waits for the third host, for a plain resume, or for nothing if it may restart. Four seats need none of this.

## A restart beside a dead host

With no answering coupler, a host that restarted beside a dead one served no call: it might have resumed with that one meanwhile, and forgotten it. Its partner sees the same in both cases, so no rule is free.

| Option | Result |
|---|---|
| Trust every log that is not empty | Not built. A host that is cut off, a resume by the others, and a backup put back would be enough to lose writes |
| The pair promises not to resume with the third | Not built. After a power cut in which the third went first, just that resume is needed |
| The partner vouches, if the third had gone first and the disk is as it was | Built |

To lose a write then takes all of this. The third host is away. The pair is cut apart. The third returns unseen by the partner, resumes with the other, and goes again. And the other's disk is put back to within 3 s of the cut.
That is a disk put back beside a silent host, which the manual now rules out. No Spin model has this rule, since it is no proof: it only narrows the histories in which that assumption matters.

Named tokens [still wait](bugs/kb23-restart-beside-dead-host-stops-tokens.md). The same rule would let a revoked one work in that history, and revocation makes no such assumption.

## What is given up

No confirmed write or stop, unless the description has `trust_disks = true` and a disk is put back all the same.

Other retained values can be older than a second. Five hosts of six fail together, the sixth runs on, and later fails and stays down. The five disks are then exactly as after an ordinary power cut, in which a restart has to go on.
Release 0.7.0 waited in both cases.

## A second reading

A model tester read these arguments against the code, and ran about 70 random stops and power cuts on real processes, each with one host missing. Some were in a roll from 0.7.0.
No controller with three seats or more lost a confirmed write or stop. That was of the first design. Two histories went beyond what the manual said, and led to the second.

- The old disk and the silent host need not come at once. With c down, a and b confirmed a write. After a power cut all three were up, and b's disk was put back while the controller was lost. Then a died, and a plain resume went on without the write. Only a run repairs an old disk.
- The host that outlived the others has more than unsaved stops. After two crashes, a ran alone for 25 s, and the site lost power. A restart without a took a retained count back by those 25 s, where 0.7.0 waited. No disk that answers can show that either.
