# A kept Stop press lands on another button after a deploy

- **Ids.** kept 1
- **State.** Fixed.
- **Found by** a model tester of kept stops.
- **How it showed.** A stopped controller confirmed a Stop press. A deploy swapped the bits of its Stop and Start buttons, within a byte that was a variable too. `vplc start` said that nothing was lost, and the press was made on Start. With no such byte, or with a button that `VAR_CONFIG` wires, the new program was said to lack the button, or a restart dropped the press.
- **Cause.** `CarryPlan::follow_bit` knew only plain copies, and a bit that changes its place is carried by a conversion. So it followed the byte, or nothing.
- **Fix.** Such a step notes its two bits, and a `BOOL` counts before a wider variable that holds it. A press does not follow the wider one to a bit that another `BOOL` has moved to. Nor does it go to [a new one](kept-stop-presses-a-new-button.md).
- **Tests.** `test_a_stop_follows_its_button_to_another_bit`, `test_so_it_does_while_the_hosts_are_off` and `test_it_is_not_left_to_the_button_that_takes_a_renamed_ones_bit`.
