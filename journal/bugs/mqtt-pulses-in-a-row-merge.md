# MQTT pulses in a row merged for a slow task

- **Ids.** clients5 1
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** A task of 500 ms counted three of ten presses.
- **Cause.** Nothing waited after a command's last part, so the next press followed the release within a few scans.
- **Fix.** The controller takes [a press](../presses.md) only once every task has seen the last one's end. A declared stop cancels the presses that wait. The first fix had the node pause, which held up a stop behind seven pulses (fixes9 3), and so left the pauses out.
- **Test.** `test_a_slow_task_sees_each_though_another_command_waits_behind_them`, and `tests/st/press_test.cpp`.
- **Wrong guess.** To make every write of a tag wait for the last would refuse the end of a slider's values as too old.
