# A restart drops a kept Stop press whose button is gone

- **Ids.** keeper 4
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A stopped controller has confirmed a Stop press. Its button is renamed or removed while the controller has no run. At `vplc start` the machine runs.
- **Cause.** The press has no place in the new program. The run begins stopped, but it was so already, and no answer tells of the press.
- **Fix.** The press counts among the stored values that the program would lose, so the controller waits for `--accept-loss` or for the old name. Consent covers only the presses that are kept when it is given. The run then begins stopped.
- **Tests.** `test_a_stop_outlasts_a_new_name_while_the_hosts_are_off` and `test_consent_gives_that_stop_up_and_the_controller_stays_stopped`.
