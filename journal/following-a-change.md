# Checking a run across a change of program

## The problem

The checker knew one program for each controller. From a deploy on, every promise was "not shown": in one run on ten
hosts, 1,209 of 56,815 scans went unchecked. So the drill and the random histories made no deploys, and the
only evidence for online change was programs that judged themselves.

## Options

Only the chosen ones were built, so these are reasons and not measurements.

| Question | Option | Verdict |
|---|---|---|
| The state after a change | Hosts record the converted image | No. The conversion is the thing to check, and 64 KB would go through a ring on the scan path |
| | The reference converts its own image | Chosen. Each scan already named its program. The rules for converting are shared with the hosts, and have tests of their own |
| Where programs come from | Hosts record their sources | No. Revisions already keep them |
| | Compile every revision | No. The archive only grows, and etcd may be down when nothing needs it |
| | Compile revisions, newest first, until every recorded id is found | Chosen |
| Clients' calls, which were offsets | Find out which program served each | No. A write that was retried across a change has no one answer |
| | A call names the layout that its offsets are for, and the checker compares names | Chosen |
| What a drill deploys | A second description from the user | No. A generated plant has none |
| | One more file, with a global array that moves every variable | Chosen. It fits any program, but changes no logic. The simulator's programs change logic and types |
| Changes in the simulator | Add them to the five families | No. Every seed would get another history |
| | Two more families, in which a deployer runs beside the same faults | Chosen |

## What it found

- **A handover did not check the standby's memory.** A claim did. The first seed of `upheaval` flipped a bit in a
  standby, which was handed the controller 4 ms later, and wrong outputs followed. A million earlier histories had missed it
  because they always flipped a bit of `Trips`, on which no output depended. In the later programs the outputs depend on what
  lies there. The standby now checks its whole image, and repairs it, before it accepts.
- **A restore looked like a lost count.** It sets back `Produced` together with the program's memory of the machine's counter,
  and the checker allowed only for the first. A write to `Produced` now starts the comparison with the machine afresh.
- **A drill read the plant's own revisions.** After any deploy its hosts would have run a program that its checker did not know.
  It now has revisions of its own.

- **A controller could move back to a host that was cut from the field.** This has nothing to do with deploys, but a drill with both
  hit it. The cut-off standby loses the scan's frames, so the owner has heard no coupler either, and a tie went to the usual
  host. Six such cuts, each soon after that host's restart, tripped 138 couplers. Hearing none is now no tie while the roster has couplers,
  and three of the cuts that had tripped couplers then tripped none, with a longest gap of 1.37 periods. The simulator made the
  wrong move once its couplers answered more slowly than its hosts, but tripped nothing. Why real hosts took a second to move away again is not known.

## The runs

| Run | Result |
|---|---|
| 112,000 fresh histories: 52,000 `deploy`, 40,000 `upheaval`, 12,000 `single`, and 2,000 of each other family | Two failures, below |
| 23,500 more over all families, after the rule for ties | None |
| A drill of 48 controllers at 50 and 200 ms on 6 hosts, for 60 s on a busy machine, with `--deploys 10 --chaos 5` | All 480 changes were followed and all 37,338 scans checked, with no violation. Its 32 trips came from the cut above. The longest other gap was 1.37 periods |

Both failures were a claim during a drain. Two 2 ms controllers had each shipped a 64 KB change over one 1 Gbit/s link at once, and one
record came late. No deadline was missed. A host now takes part in [one change at a time](rollout.md#one-change-to-a-host).

## A wrong guess

Looking at a simulated lane was taken to be free. It reads the lane's clock, which costs 30 ns of simulated time, so clients that
asked which program runs changed some old storms: 33,947 calls were checked in 300 seeds, not 33,937. They now ask only where
there are several programs, and the old figure is back.
