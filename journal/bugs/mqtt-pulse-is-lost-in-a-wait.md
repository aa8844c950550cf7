# An MQTT pulse is lost while the program waits for a coupler

- **Ids.** clients5 7
- **State.** Tried and failed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** A pulse of a Stop button came in a wait of under a second. Both parts were made, the program saw neither, and the motor came on again.
- **Cause.** A part lasts for a time, whether or not the program runs.
- **Fix.** Both attempts are undone. Retrying the pulse until the program ran held up a lasting stop behind it (fixes9 3). Refusing it at once also refused a lasting stop in the same command (fixes9 4). To hold the first part until the program runs would give a late jog. To try: make it, and raise an alarm.
- **Test.** `test_a_pulse_is_not_lost_while_the_program_waits_for_a_coupler`, as an expected failure.
