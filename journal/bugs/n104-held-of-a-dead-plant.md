# The checker held a dead plant, a faulted program and a lost controller

- **Found by** a model tester of the operator's tools: `operator/verify_holds_a_dead_plant`, `drill_on_machines_passes_a_cut_field`, `verify_passes_a_faulted_program`, `drill_passes_a_lost_coordinator`, and `verify_passes_an_added_controller_that_never_ran`.
- **It showed** as "Passed", with no trips, eight seconds after every host was killed.
- **Cause.** The checker looked for bad events, and silence has none. A recording ended with its couplers' last event, which was the trip. A clean stop excused any halt before it. A controller with no couplers, and an added one with no events, were passed over.
- **Fix.** An event file ends with the time at which its recorder finished, and the run is judged to there. A file with no such end is a hole. A halt lasts for as many periods as there were scans before the run's last. A controller with no couplers misses when it stands still for a second and ten periods. An added one that never ran is a hole. No fault excuses a gap that began over 5 s before it.
- **Test.** `Recorded.APlantThatStandsDeadUntilTheRecorderEndsIsLateAndLost`, `AFileThatLacksItsEnd...`, `AnAddedControllerThatNeverRan...`, `Running.ACleanStopDoesNotExcuseTheHaltBeforeIt`, `NoFaultExcusesAGapThatBegan...`, and `test_verdicts.py`.
- **Cost.** Event files have format 5. Older ones are read, but do not say when they ended, so they are judged as before. A controller with no couplers that a deploy removes is not judged for silence at the end, since nothing records when it went.
- **What failed.** Judging watchdogs up to the new end would call a dead field a coupler that held its outputs. They are judged only while the field was heard.
