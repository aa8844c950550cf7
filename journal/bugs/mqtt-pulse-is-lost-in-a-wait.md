# An MQTT pulse was lost while the program waited for a coupler

- **Ids.** clients5 7
- **State.** Open for a wait that begins amid the pulse, and fixed otherwise.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** A pulse of a Stop button came in a wait of under a second. Both parts were made, the program saw neither, and the motor came on again.
- **Cause.** A part lasts for a time, whether or not the program runs.
- **Fix.** A primary that waits for inputs begins no pulse. The node tries again for some seconds, and then refuses it with an alarm. To hold the first part until the program runs would give a late jog.
- **Test.** `test_a_pulse_is_not_lost_in_silence_while_the_program_waits_for_a_coupler`.
- **No expected-failure test.** What stays needs a wait that begins within one scan.
