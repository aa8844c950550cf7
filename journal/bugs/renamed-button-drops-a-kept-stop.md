# A deploy that renames a Stop button drops its kept press

- **Ids.** keeper 4
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A stopped controller confirmed a Stop press, and a deploy then renamed the button. `vplc start` said that nothing was lost, and the motor ran.
- **Cause.** The change ended each press whose button it could not follow, though a stop had been confirmed.
- **Fix.** The controller keeps its old program until that has taken the stop. While it does not run, the deploy says so. A force on the button gives the stop up.
- **Tests.** `test_a_deploy_that_renames_a_button_waits_until_its_stop_is_taken` and `test_a_force_gives_that_stop_up`.
