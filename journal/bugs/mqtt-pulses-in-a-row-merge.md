# MQTT pulses in a row merged for a slow task

- **Ids.** clients5 1
- **State.** Open while a command of one part waits behind them, and fixed otherwise.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** A task of 500 ms counted three of ten presses.
- **Cause.** Nothing waited after a command's last part, so the next press followed the release within a few scans.
- **Fix.** Each part of a pulse waits until slow tasks have seen the part before, even that of another command. A command of one part waits for nothing, since it may be a stop.
- **Test.** `test_a_slow_task_sees_the_end_of_each`.
- **Wrong guess.** To make every write of a tag wait for the last would refuse the end of a slider's values as too old.
- **Cost.** The pauses held up a stop behind seven pulses (fixes9 3). So they are left out while a command of one part waits, and pulses can then still merge.
- **No expected-failure test.** Whether the task sees a release then depends on its phase.
