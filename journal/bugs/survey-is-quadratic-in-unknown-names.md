# A survey takes a hundred times as long for ten times the unknown names

- **Ids.** sizes 6
- **State.** Fixed.
- **Found by** a model tester of sizes.
- **How it showed.** It took 32 s of CPU for 10,000 statements that each read an undeclared name. `vplc check` took over 40 s with 20,000 entries of `unwired`.
- **Cause.** Each unknown name was compared with every declared one, for a suggestion, and each input with every entry.
- **Fix.** A check makes suggestions until it has compared a million names. Entries with no `*` are looked up in a set.
- **Tests.** `Surveys.SuggestOnlyForTheFirstOfManyUnknownNames`.
