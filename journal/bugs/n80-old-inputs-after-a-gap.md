# A program ran on old inputs after a gap, or on zeros after a restart

- **Found by** model testers of the core and of devices: `core/old_inputs_count_as_current_after_a_gap`, `devices/hold_inputs_runs_on_zeros_after_restart`.
- **How it showed.** After 8 s with no scan, a silent coupler stayed valid for 39 more scans. After a restart, a pump filled a full tank on the zeros of a `hold_inputs` sensor that was still booting.
- **Cause.** Validity fell by one for each scan, however many periods had passed. Only vital couplers held up a start.
- **Fix.** Missed periods age inputs too. That alone would halt a program, or give it substitutes, for one scan after every stall of its only host. So a scan that would lose inputs to a gap first asks for new ones.
  A run also waits for every coupler whose zeros the program could not tell from inputs.
- **Test.** `Ageing.ASilentCouplersInputsDoNotOutlastAGapInScans`, `Ageing.TheScanAfterAStallAsksForNewInputsFirst`, `Ageing.ARunWaitsForTheFirstInputsThatItWouldHold`.
- **Cost.** A round trip before a scan that is already over 1.5 periods late, or a fifth of a period if a coupler is silent. A dead `hold_inputs` coupler with no `status_at` or `substitute` keeps a run from starting.
