# A faulted controller faults again in the history at each start

- **Ids.** tools 12
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes. Plain use: a fault, a deploy that mends it, and a shutdown before the resume. A second alarm, "faulted at division by zero (revision 2)", with the time of the boot. Revision 2 has no division, and never scanned.
- **Cause.** The `started` event set the run's topic, so the stored fault was taken for a new one.
- **Fix.** A fault that a start brings along, or that this host has told, is a `waiting` event that says "is still faulted".
- **Test.** `HistoryTest.AStoredFaultIsNotToldAgainAtAStart`, and `tests/open/cases/faulted_controller_faults_again_in_the_history.py`.
