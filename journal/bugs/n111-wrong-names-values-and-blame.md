# `trace`, `replay` and `verify` gave wrong names, values and blame

- **Found by** a model tester of the operator's tools and of the core: `operator/trace_names_the_wrong_coupler`, `second_drill_mixes_into_old_recording`, `verify_blames_a_standby_started_by_hand`, `trace_drops_field_after_clock_step`.
- **It showed** as one coupler's outputs under another's name, values that no run had, violations by a standby that was only not recorded, and a trace that ended at a field's restart.
- **Cause.** Names were those of the first plant for ever. Two drills have the same epochs and cycles. A missing standby was allowed for only beside another hole. A field's life is its calendar, and a lower one was dropped as a repeat.
- **Fix.** Names change at the time of the deploy. A drill refuses a folder with a recording, and a replay one with two scans of one id. An owner that had more copies than hosts reported makes early releases a hole. Lives are renumbered by the monotonic clock as they are read.
- **Test.** `test_verdicts.py`, `Recorded.AStandbyThatIsNotRecordedIsAHoleButOneThatLacksAScanIsAViolation` and `AFieldThatRestartsWithItsCalendarSetBack...`.
- **Cost.** None.
- **What failed.** The first fix ended the trace where the field retired the couplers. It never does here: to a deploy, a coupler put between two of its size is a new name and an added coupler.
