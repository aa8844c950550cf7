# A restart drops a kept Stop press whose button is gone

- **Ids.** keeper 4
- **State.** Open.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A stopped controller has confirmed a Stop press. Its button is renamed or removed while the controller has no run. At `vplc start` the machine runs.
- **Cause.** The press has no place in the new program. The run begins stopped, but it was so already, and no answer tells of the press.
- **Fix to try.** Count the press among the stored values that need `--accept-loss`, or note it in the ledger for the answer of the next start.
- **Tests.** `test_a_stop_outlasts_a_new_name_while_the_hosts_are_off`, as an expected failure.
