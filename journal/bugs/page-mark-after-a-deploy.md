# The program view keeps its mark and names through a deploy

- **Ids.** page 12
- **State.** Fixed.
- **Found by** a model tester of the page.
- **How it showed.** After a deploy, the program view marks the old line number, and suggests no new names.
- **Cause.** The mark is a position, and the names are fetched once.
- **Test.** `test_the_mark_and_the_names_follow_a_deploy`.
- **Fix.** Each page of a program names its edition. When that changes, the names are fetched again, and the mark goes to the picked variable's use with the same text. Without exactly one, it goes away.
