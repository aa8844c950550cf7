# `10#100` in a description meant 10

- **Found by** a model tester of earlier leads: `leads/based_number_is_cut_at_the_hash`.
- **How it showed.** The wrong register was written.
- **Cause.** The refusal knew only bases 2, 8 and 16, before a digit.
- **Fix.** It knows base 10 and the underscore.
- **Test.** Two rows of the table of mistakes in `tests/plant/load_test.cpp`.
