# A deploy or a drain drops a panel's stop that waits for its scan

- **Ids.** doors 3
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** At a period of 2 s, 4 of 24 motors ran on, and their panels got exception 11.
- **Cause.** A panel's write may be sent for one second. That had passed when the primary turned it away for another program or host.
- **Fix.** A request that has only stops is repeated for as long as its panel waits. Any other write still gets exception 11 in that case, and must be repeated.
- **Tests.** `test_a_stop_that_has_waited_for_over_a_second_is_made_while_its_panel_waits` in `tests/e2e/scada/test_panel_writes.py`.
