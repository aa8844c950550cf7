# A start beside a missing server

In release 0.7.0, nothing ran after a power cut if one server of six did not boot, or after a clean stop if one of three did not. A resume needed every seat, so more seats made it less likely.
The rules are now in [the protocol](../docs/internals/protocol.md#starting), and the model is `spec/absent`.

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

Release 0.7.0 lost no write to one old disk, however many hosts were down, since it waited for all. Now a silent host and an old disk together can cost a write, if all of this holds:

- Those two were the write's only disks, and no other that answers has its receipt.
- No coupler that stayed on shows the later run.
- An operator resumes, or the controller may restart.

No rule can avoid that and still go on: the disks that answer are exactly as after an ordinary power cut. `limit-silent-and-old` and `limit-restart-and-old` are these histories.
A start on a coupler's word has two narrower ones, in which that coupler was out of reach for a time. Two seats then confirmed a hold, or made a run whose start the third had answered but not recorded.

## A second reading

A model tester read these arguments against the code, and ran about 70 random stops and power cuts on real processes, each with one host missing. Some were in a roll from 0.7.0.
No controller with three seats or more lost a confirmed write or stop. Two histories went beyond what the manual said, and it now names them.

- The old disk and the silent host need not come at once. With c down, a and b confirmed a write. After a power cut all three were up, and b's disk was put back while the controller was lost. Then a died, and a plain resume went on without the write. Only a run repairs an old disk.
- The host that outlived the others has more than unsaved stops. After two crashes, a ran alone for 25 s, and the site lost power. A restart without a took a retained count back by those 25 s, where 0.7.0 waited. No disk that answers can show that either.
