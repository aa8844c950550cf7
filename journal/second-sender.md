# A second sender

## The problem

A dead first standby cost 1.2 periods by the timetable, since the primary waited a fifth of a period for answers before it sent the frames itself. That is 20 ms at a period of 100 ms, for answers that take under one.

## Options

1. Both standbys send at the due time, and a segment answers once.
2. The second standby sends a tenth of a period later.
3. One sender, and the primary waits only as long as answers have lately needed.

The model needed no change for any of them: a standby with any duty may send at any time (`spec/follower.pml`), and so may a primary whose scan is cleared.

## Measurements

All are from the simulator, with the plant of [the head start](head-start.md#method), and one seed of 1.5 s. No profile here had a miss. `head-start.patch` has the first two options, as `both`.

| Gaps over 1.1 periods, and over 1.5 | One sender | Both at once | A tenth later |
|---|---|---|---|
| Four kills | 1,849 and 52 | 853 and 25 | 1,459 and 50 |
| `noise` | 9,203 and 85 | 3,631 and 368 | 7,391 and 50 |
| `stalls` | 8,633 and 52 | 3,683 and 25 | 8,727 and 124 |
| `hiccups` | 71,830 and 3,095 | 70,680 and 1,325 | 74,184 and 2,023 |
| `brownout` | 11,432 and 52 | 6,983 and 25 | 13,443 and 50 |
| `pause`: gaps over 3 | 31,681 | 38,903 | 36,365 |
| Short `stops`, with the other trial changes: misses in three seeds | About 11,700 | 11,353 | 11,729 |
| Duplicate frames at the segments, under kills | 223 | 89,482 | 89,460 |

Two senders halve the small gaps, and spare no miss: a miss needs the next scan to be late, and not one sender. The longest gap in `noise` rose from 1.57 to 1.94.
The simulated field charges a duplicate as much as a frame that it answers, which is unfair to them. But each also costs a host one more datagram and wake-up in every scan,
and a coupler that is built to `docs/wire.md` answers both. Overhead and the field's load are targets too.

## Choice

The third, which costs no datagram. The primary waits twice the slowest recent answer, and from 0.05 to 0.2 of a period (`schedule/cover.hpp`). A simulated death of the first standby at 100 ms now gives a gap under 1.06, and [real drills](head-start.md#at-full-size) give 1.05 to 1.07.
At 2 ms on shared CPUs the answers vary so much that we expect the wait to stay near 0.2.

| Mistake | Symptom | Rule |
|---|---|---|
| Later repeats moved up with the first | A field that had become slower got 8.5 frames a period, and not 3 | They keep their times |
| So did the time from which the standby counted as silent | Its acknowledgement then seemed to come after its turn, and a lane with no budget for repeats never sent the frames | Only the first repeat moves |

A repeat that was needed puts the wait back to 0.2, or a standby that is only slow would be blamed in every scan.

## On real processes

Both rejected options were later run at full size, with one answer for the two frames. [Late claims](late-claims.md#each-change-alone) has the table and the patch.

| | One sender | Both at once | A tenth later |
|---|---|---|---|
| Tenths of a second with a miss in `hiccups` | 4 | 11 | 21 |
| In `brownout` | 2 | 9 | 20 |
| In `noise` and `stalls` | 1 | 1 | 2 |
| Overhead at 2 ms under kills, in µs, in one run each on a noisy machine | 49.2 | 57.9 | Not run |
| Longest gap in those, and trips | 3.13, 430 | 2.60, 222 | |
| Seconds that other tenants held the CPUs in those | 7.8 | 3.0 | |

**One sender stays.** The misses come when CPUs are short, and a second sender then takes about a sixth more of them. The later one is worse still, perhaps since it needs a turn on the CPU of its own.
What it would hide, a stall of the first standby, costs 1.2 at most. The simulator had shown two senders as harmless, so it undercharges them.
