# Positive answers need fresh evidence

## The problem

Five open bugs, six faults of the page and three leads of a model tester had one form. Something said `protected`, "drained", "live" or "done" because no bad news had come.
The rule is now that a positive answer needs fresh evidence, and otherwise says what is unproven.

## What was chosen

| Answer | Options | Chosen, and why |
|---|---|---|
| No alarm for a dead network behind a firewall | Have a segment's answers come to a lane, whose port is listed. That puts a test on the path of every datagram. Or list one more port, which every installed firewall would lack | The field sends a second copy of such answers from the segment's own port. The wire format lets other couplers answer from any port, so a machine that scans reach and tests do not is an alarm after eight rounds. A dead machine is not heard, so it raises none |
| A confirmed command with no event | Withhold the answer, which fails stops in a cut. Or send the event with the scan, which needs a message of unbounded text between lanes | The answer says that only one host has the event. The command itself is as safe as it was |
| `protected` from a lane that gets no CPU | Drop that seat's report. Deploys and resumes would then take a running controller for lost | The report is marked, and only `mark_unknown` and the metrics act on the mark. The limit is the 600 ms after which a whole host is unasked |
| No lock for six scans | Name it at the first sample. A coupler with a permit then shows as locked, and moves. Or replicate the count, which changes the ledger | "May be locked", which is true for all of them |
| "Drained", with a copy that lingers | Wait 10 s for the copy to go | A draining seat ignores records, as a closed one does. That deletes a condition |
| "Drained", with a controller degraded | | The command waits for the standbys. The degraded scans are [still open](bugs/drain-leaves-a-controller-degraded.md) |

## The drain that was refused for a healed cut

The tester's load, with its seed, gave the refusal again on 0.7.0, once in 92 faults. It was again for the controller that drives stock devices, and that was the clue.
A seat that is cut from couplers keeps a copy, and says so once it is back. One that is cut from devices is dropped, and so says nothing. Its path is tested every 2 s, but the planner kept the last verdict for 5 s more.
The planner now goes by the test. A host that has restarted also says nothing, so the command waits up to 6 s while a cut is its only objection.

## Events that vanished

- **A `handover` that had been shown.** A host showed events from its memory, and wrote them once a second. Others fetch them every 100 ms. A read now waits for the disk unless another host has all of it.
  Writing each event at once would only have narrowed the window.
- **Three starts.** That run's record was not kept, and 83 resumes of a new run lacked none. But reading found a cause that fits. After 20 events of a controller's run, each further one was held for 5 s to be folded, and died with its host.
  One that comes alone is let go with no `repeats`, so the checker saw no folding to excuse it. A start is now never held, and nor is any event that follows a pause.
- **One exit status.** No host exited with a status but 0 in 39 orderly stops of hosts. It stays untraced.

## Captures that could not be fetched

In two runs with single faults, all 99 captures that events named were fetched. With several faults at once, nine of those named were on no host.
Seven had their cause 0.8 to 1.7 s before a power cut of all hosts, and a capture is written 2 s after its cause. For the other two, one host died within 2.5 s, and the other's disk was later put back.
The first guess, that copies spend their allowances differently, was not needed for any. It remains possible. The refusal now names these causes, and the manual states them.

## Scripts that no longer set up

| Script | Why | Ported, on 0.7.0 |
|---|---|---|
| dataleads 7 | Its second relocation now needs `resume --force`, since the former hosts are off | It passes, and so does its control |
| diagnosis 31 | It could not fill 32 MB of history in 68 s | With ten minutes it passes |
| pilot 14 | Hosts asked one etcd member every 5 s, and needed two misses. So the alarm took up to 30 s | They now ask all at first, and any that has missed again at once. The script passes |
| J28, J64 | They show [two](bugs/kb17-staggered-cut.md) [bugs](bugs/number-of-hosts-needs-a-stop.md) that are open | |

The tester's checker took only a jump of 10¹¹ cycles for a resume, and so gave 62 false findings in the run with several faults. With any large jump taken for one, it saw all 83 resumes.

## The checker's own rule for pulses

The reference run and the replay called `drop_overridden_pulses`. They now apply a scan's forces and substitutes to an image of zeros and one of ones, and call an input overridden if both give the same.
No test had run the checker on such pulses. `test_a_force_and_a_substitute_end_the_pulses_that_wait` now does, and fails on a host that drops them for the force of another variable.
