# A button that a link once took stays on

- **Ids.** scada 1
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** One deploy removed a link, and the next made its variable momentary. A press then stayed on.
- **Cause.** The running program still offered the variable, so it was refused as a button. That refusal was taken for a tag that the program lacks, and the write was made as a lasting one.
- **Fix.** Only the check of a description asks about links. At the primary, a momentary tag that cannot be pressed is refused.
- **Tests.** `test_a_button_that_a_link_once_took_is_pressed` in `tests/e2e/calls/test_outdated_presses.py`.
