# A kept Stop press lands on a new button at its old bit

- **Ids.** again 1
- **State.** Fixed.
- **Found by** a model tester, as a lead of [the fix for moved buttons](kept-stop-presses-another-button.md). Release 0.8.0 keeps no such press.
- **How it showed.** A stopped controller confirmed a Stop press. A deploy renamed both buttons and swapped their bits, within a byte that was a variable too. `vplc start` said that nothing was lost, and the press started the machine.
- **Cause.** The button was gone, so `CarryPlan::follow_bit` followed the byte.
- **Fix.** The plan notes each bit whose `BOOL` is gone, and no press follows a wider variable from there. So a renamed button waits for its stop or for consent, as it does outside such a variable.
- **Tests.** `test_nor_to_a_new_button_at_that_bit` and `test_nor_to_one_that_came_while_the_hosts_were_off`.
