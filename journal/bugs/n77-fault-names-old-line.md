# A fault named a line of the old revision

- **Found by** a model tester who followed others' leads: `leads/fault_names_old_line_after_deploy`.
- **How it showed.** After a deploy that only moved lines.
- **Cause.** Both sources are one edition, and the host kept the first.
- **Fix.** The newest revision's program takes its place.
- **Test.** `test_a_fault_names_the_line_that_was_deployed`.
- **Cost.** None.
