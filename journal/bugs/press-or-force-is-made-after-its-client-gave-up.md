# A press or a force is made after its client has given it up

- **Ids.** history 4, history 7, scada 3
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A panel's or an OPC UA session's Start, or a force, was made up to seconds after its client had gone. It undid a later stop or release.
- **Cause.** They waited in the primary for an earlier press, and nothing there knew that the caller had gone.
- **Fix.** A press that must wait is turned away, and its relay repeats it while the client is there. A force does not wait for a press.
- **Tests.** `test_a_force_that_was_given_up_during_a_press_does_not_follow_a_release` in `tests/e2e/calls/test_presses.py`, and `tests/opcua/test_four_doors.py`.
