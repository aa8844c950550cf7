# Leaving a takeover enough time

## The problem

A 2 ms controller has 2 ms to spare. Suspicion uses 0.7 to 1.1 ms of that, and the rest must cover two rounds of votes and a scan.
One stalled CPU starts about 26 claims at once. On the test machine about 40% of the virtual CPUs share a core with
something else at any time, and run at little over half speed. So a wave of claims often meets a CPU that is nearly full.

## The CPU plan

[The first plan](cpu-plan.md) gave 77,941 to 291,346 trips in 120 s. These changes, with [the timers](suspicion.md), brought
that to between 0 and 289. They were measured together, and with [lighter programs](reference-load.md).

| Change | Why |
|---|---|
| The checker runs in the idle moments of the CPUs that spin | It no longer needs six CPUs of its own, so the fast lanes get 15, with two hosts on each |
| Hosts are dealt to CPUs by their load and by the controllers that they share | A stall then spreads its takeovers over most of the other CPUs |
| Two CPUs stay idle | The machine has a quota of as many CPUs as it shows, and is paused when it uses that up |
| Spinning at real-time priority, where the kernel allows it | No other task can take the CPU for a whole slice |

These did not help: huge pages, keeping idle CPUs awake, and one thread sweeping a stalled field thread's sockets. All were
judged on a machine with [stalls of another cause](stalls.md), so the verdicts are weak. Skipping the check of a copy's memory
during a claim saves about 7 µs, and over 100 µs when the image is cold. The simulator then found a wrong output, and it was put back.

## Stalls on demand

Real stalls are too rare and too uneven to compare designs by. A real-time thread therefore took chosen CPUs for 1.5 to 1.8 ms, ten
times a second. A throwaway build imitated slow CPUs by spinning for a share of each piece of work. Each figure is one run of 8
to 10 s at full load, and the machine's own speed still varied between them.

### The field was the weakest part

It had five CPUs, half busy. One real run showed a stall of 1.5 ms turning into a backlog of 14 ms. With the field slowed by half, and
one field CPU and one lane CPU stalled together:

| Field CPUs | Longest gap, in periods | Trips | Gaps of 1.7 periods or more |
|---|---|---|---|
| 5 | 2.14 | 30 | 1,432 |
| 6 | 1.94 | 0 | 229 |
| 7, with one fewer for the 10 ms lanes | 1.81 | 0 | 48 |

We chose six, which loads the three classes of spinning CPU about equally. The sixth came from the checker. That makes 27 CPUs spin, and start-up about a second slower.
We did not test over long runs whether it brings the machine nearer its quota, and [those got no better](stalls.md#what-it-did-not-cure).

At 1.3 times the load, the plan asked for a CPU for each fast lane, and one run of 12 s had 101,792 trips. A class may now ask for at most
two thirds of the CPUs. After that, 1.4 times held for 10 s.

Every thread also swept all the sockets of a stalled one, in the same order, and so they raced for each datagram. Now
each takes its share. With two field CPUs and a lane CPU stalled:

| | Trips with 5 CPUs | With 6 | Median wait for a vote with 5 | With 6 |
|---|---|---|---|---|
| All sweep all | 23,948 | 588 | 449 µs | 222 µs |
| Each takes a share | 705, 3,270, 25,030 | 433 | 88, 255 µs | 99 µs |

The trips say little, because five slowed CPUs less two are past saturation. We kept it for the shorter wait. Polling the sockets in place of epoll gave
90,020 and 697 trips in the same test, and was dropped.

### Votes waited for the other host's turn

A vote comes back in about 25 µs, but the lane had by then yielded to the other host on its CPU. A lane now keeps the CPU for 70 µs after it asks. With
lanes slowed by 60%, and one of their CPUs stalled, in alternating runs:

| | Wait from a vote's arrival to its handling, median and 99% | Longest gap | Trips |
|---|---|---|---|
| Yield at once | 38 and 315 µs, 45 and 343 µs | 2.22, 3.39 | 37, 24 |
| Keep the CPU | 16 and 162 µs, 15 and 153 µs | 1.92, 1.87 | 0, 0 |

Holding back the lane's own scans as well would gain more here, but cost a real host a round trip of idleness for each round. It was not built. We later [took this rule out again](#when-the-whole-machine-slows-down).

### Earlier suspicion, again

With lanes and field both slowed:

| Suspicion and grace, in periods | Trips with stalls | Degraded scans per million with none |
|---|---|---|
| 0.35 and 0.2 | 66, 43, 0 | 248 |
| 0.35 and 0.1 | 117, 184 | |
| 0.28 and 0.15 | 0, 1 | |
| 0.28 and 0.2 | 0 | 1,650 |
| 0.22 and 0.25 | 139 | 2,445 |

0.28 rides stalls better, but on slow CPUs it breaks the limit of 1,000 degraded scans per million. We kept 0.35.

### When most CPUs stall together

About once a minute, at times, a dozen or more CPUs stop together for 1 to 2.5 ms, with nothing in the guest's traces. Every lane then woke to
expired timers and claimed, just as its partner's record was on its way. A lane that has overslept now waits a little first. We stalled four fifths of
the fast lanes' and the field's CPUs for 1.25 ms, 60 times in each run:

| Wait after a stall | Trips | Unprovoked takeovers |
|---|---|---|
| None | 3,947, 3,924 | 2,525, 2,486 |
| 250 µs, which we chose | 1,705, 1,977 | 1,455, 1,607 |
| 450 µs | 2,645, 4,519 | 1,392, 1,325 |

That halves the damage and no more. These stalls were then the main cause of trips, and led to [the lead](lead.md).

### When the whole machine slows down

Some hours, drills missed on a beat of 0.3 to 1.8 s, with gaps of 5 to 20 periods and no stolen time. We suspected the recorder, page compaction, and then
[the lead](lead.md), after one run without it had held. Runs without each had the beat too. A profile showed the lanes doing their usual work, only slower. Bare threads that chased pointers
then found it: the machine's memory falls to under half its speed for 25 to 30 ms at a time.

A lane is about half busy, so that saturates it. But we made it worse. To compare designs, a preloaded library stretched all work of lanes, field and checker
for 30 ms in every 400. Each figure is one run of 6 s with the work doubled, and the machine's own speed varied:

| Design | Trips, in thousands | Degraded scans, in thousands per million |
|---|---|---|
| As it was | 24, 59, 98 | 12, 24, 27 |
| A lane no longer keeps its CPU for votes | 52, 43, 35 | 13, 14, 11 |
| That, and a lane that is behind waits a quarter of a period longer | 30, 23, 2 | 6, 4, 1 |
| That, with half a period | 6, 17, 9 | 2, 3, 1 |

- Keeping the CPU for votes had been measured with one stalled CPU. In a wave of claims each one renewed it, so the other host on that CPU fell silent for 3 to 5 ms, and its partners claimed too.
- A longer grace for a partner that is *heard* did little. A pair's controllers share a phase, so a partner is heard only once a period.
- We chose the quarter. By our estimate, half would put a real takeover on a busy lane within a tenth of a period of the watchdog.
- The simulator's scripts refused the first version. An owner whose own scan was late added the wait on top, and tripped when its standby was really dead. And a
  host that was cut off now won its races against partners that were behind. The wait now ends at a fixed time after the outputs were due, and the cut host waits a little longer.
- A standby that was behind could also read the next record first, and drop the frames that it held. It now sends them. We could not measure a gain from that alone.

Old and new alternately, at 1.8 times the work: 112, 89 and 43 thousand trips became 55, 15 and 7, and degraded scans fell to about a quarter. **The longest gap hardly moved**, from 9 to 13 periods to between 6 and 11.
In a queue that long the outputs do arrive, but their inputs are too old to count. Only spare CPUs would cure that.

### Filling new standbys

Six to ten milliseconds after a kill, some lane filled three standbys and was filled with three more. Over ten kills, the busiest CPU reached 72 to 103% for 2 ms.
Holding fills to 200 Mbit/s made that 70 to 77%. We first slowed the other lanes' fills too, and re-protection rose from about 30 ms to between 79 and 145. They have time, and now go at the link's pace.

### Deploys

A deploy to all 600 controllers had 13,057 unprovoked takeovers. The checker planned each change of program on a borrowed CPU, for 6 to 12 ms at a time. It now moves to a spare
CPU for that, which left 472. The next stall was 0.5 ms of page faults for each new copy, because the deploy had regrown every image and so used up the lane's prepared memory. Images now have 2 KB of room to grow.

## The checker's turns

A borrowing thread went on only after a yield that took under 30 µs. Five idle lanes can take longer than that to go round, and the thread then
held its shard and did nothing. Its turn now follows the CPU's period, and its patience grows as it waits. The checker's work on the spare CPUs
fell from 1.9 cores to 0.9.

## Not tried

- Taking a segment's answer as the standby's acknowledgement. It saves one datagram in five, but makes a stalled field look like a stalled standby.
- One round of votes where a single segment is the majority.
- Polling by the slowest lanes. Lock traces suggest that waking one from a spinning CPU stalled the waker for about 1 ms, nine times in 30 s.

## A restart that no drill saw

Drills always start afresh. An independent audit stopped the full plant cleanly and started it again, and 2,890 to 5,313 couplers tripped in each of five
tries. A start from a saved state planned its warm restart on the lane, for milliseconds, while the controllers that had started first were already scanning there.
A state from a clean stop is now prepared before the lanes run. In one pair of runs, 5,655 trips became none, and the start took 7.4 s in place of 6.4.
`vplc resume` did the same work on the lane, 4 ms for each controller, until the plan was made once and off the lane: now 0.07 ms.
