# A `*` after a dot in a controller's name is no pattern

- **Ids.** doors 12
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use: controllers `line1.filler` and `line1.capper`, and `line1.*.N`. Got: "the plant has no controller 'line1'".
- **Cause.** A pattern ends at the first dot (src/plant/description/tag_names.cpp, `is_pattern` and `expand`). **Fix to try** is to try each dot, the last first, as `split` does.
- **Test.** `tests/open/cases/star_after_a_dot_matches_nothing.py`, as an expected failure.
