# A demo of the example line has empty pictures

- **Ids.** page 15
- **State.** Fixed.
- **Found by** a model tester of the page.
- **How it showed.** With `--demo`, the pictures of `examples/line` are faded and show no values.
- **Cause.** They need the tags of the generated programs.
- **Test.** `test_a_program_with_other_tags_has_no_empty_picture`.
- **Fix.** A controller whose program lacks those tags has no picture, and a panel with no picture is hidden.
