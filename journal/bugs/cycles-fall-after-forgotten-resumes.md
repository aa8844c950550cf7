# Cycles go back if every disk has forgotten resumes

- **Ids.** J14, U16, A15
- **State.** Open for the two cases under "Cost" and "What stays", which [have no fix](../what-disks-prove.md#what-no-rule-can-do), and are [stated in the manual](../../docs/faults.md#what-vplc-assumes).
- **Found by** a model's review of the promises that read narrower than in 0.4.0, and shown in the simulator.
- **How it shows.** A controller is resumed twice. Then all hosts and couplers lose power, and every disk goes back to before those resumes. After the next resume the couplers get lower cycles than before their reboot.
- **Cause.** A resume [leaps once for each resume that the disks know of](cycles-repeat-after-a-clock-is-set-back.md). Release 0.4.0 went by the calendar alone, so true calendars were enough.
- **Fix.** A resume takes the cycle up to the number of microseconds since the first run. No run counts that fast, so this is beyond every earlier resume. It stays exact in JavaScript.
  The leap of 10¹¹ is added only if the calendar looks wrong, or the epochs show a resume that left no state.
- **Test.** `ForgetfulDisk.CyclesRiseThoughEveryDiskHasForgottenTwoResumes`. `KnownBugCycles.*` has disks and calendars that go back together. The case under "Cost" has no test.
- **Cost.** The leap cannot be kept for every resume: a count that outgrew it within seconds would pass 2⁵³ within days. So one rarer case loses it. All disks stop saving, the run lasts a thousand times longer than it had until then, and the calendar goes back to just after the last save.
- **What stays.** A leap puts the cycle 28 hours ahead of the date. If every disk forgets that resume within those hours, or the calendars go back too, nothing knows the old cycles.
