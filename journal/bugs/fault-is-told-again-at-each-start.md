# A faulted controller faults again in the history at each start

- **Ids.** tools 12
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes. Plain use: a fault, a deploy that mends it, and a shutdown before the resume. A second alarm, "faulted at division by zero (revision 2)", with the time of the boot. Revision 2 has no division, and never scanned.
- **Cause.** Traced. The `started` event sets the run's topic, so `record_run` (src/history/seat_watch.cpp, at its end) takes the stored fault for a new one. `describe_fault` in recorder.cpp adds the present revision.
- **Fix to try.** If the state before was `started` and `activity.faults` has not risen, say "is still faulted", with no revision.
- **Test.** `tests/open/cases/faulted_controller_faults_again_in_the_history.py`, as an expected failure.
