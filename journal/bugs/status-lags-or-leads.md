# A status can lag behind the outputs, or run ahead of them

- **State.** Fixed.

[The check of the full plant](../audit.md#the-full-plant-before-060) compares each status with what couplers did meanwhile. A status is the primary's word on its last scan, and that differed in three ways.

| What showed | Cause | State |
|---|---|---|
| `protected` for 26 s, with the outputs safe and no alarm | The lanes of all three copies got no CPU, while the hosts' API threads now and then answered from what those had last published | Fixed: people are shown `unknown` once a lane is 600 ms and a period late, and an alarm follows at 3 s. Deploys and resumes go by the last state. `Standstill.MakesItsSeatsUnknownAndIsAnAlarmUntilTheLaneRunsAgain` |
| No note of a locked coupler, for six scans after each takeover or start, and while the program is stopped | Each primary counts six safe samples of its own: `Activity::note_outputs` | Fixed: until then it "may be locked". `Status.NamesALockedCouplerThroughATakeover` |
| `stopped` while the machine ran on | A primary that was cut off took a stop into a scan which no standby got, and the takeover undid it. The stop itself was rightly answered `unknown` | Fixed: `Status.ShowsNoStopThatATakeoverUndoes` |

The coupler's status bit 5 would name a lock at once. But a reset counts only from a scan that the coupler has applied since, so one given on that earlier status could be refused.
Counting samples with that bit during a stop [was tried](status-lock-in-a-stop.patch), and named a lock through a stop and a start in the simulator. It was withdrawn: a coupler with a permit sets the bit too, until it releases itself.
The status could then call a machine locked that moves at the next start, which is the worse error. The field would have to tell the two apart.
So the status says that it does not know yet. For a takeover, the count could go with the replicated state, which changes the ledger. That was not tried.

The state now hides an operator's stop until its scan is secure or applied. It does so for that one scan only, or a primary that no voter answers would hide a real stop without end.
A seat's `halts`, and so its metrics, still have the stop at once: a start goes by them, and would otherwise answer that the program runs already.
A start still shows before it is secure, since a standby may have released it. A fault and a wait do too.
