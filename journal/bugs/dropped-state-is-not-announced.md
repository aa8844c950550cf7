# Renaming an enumerator sent a running machine to its first state

- **Found by** a model tester of clients, with `renamed_enumerator_resets_state`.
- **How it showed.** A deploy renamed `Filing` to `Filling`. Its preview had no `!`, and `State`, which was not retained, became `Idle` with its valve still open.
- **Cause.** Enumerations are carried by their values' names, and the loss of a name counted only for a retained variable.
- **Fix.** It counts for any variable, if the two types share their name or a value's. The deploy is refused without `--accept-loss`, and names the variable and the value.
- **Not done.** Keeping the number when only its name differs. `Heating` replaced by `Draining` looks the same as a mended typo, and the machine would drain unasked.
- **Test.** `ChangedEnumeration.NamesAStateThatItDropsThoughNotRetained`.
- **Cost.** A deploy that renames or removes a value needs consent, even if no variable has that value just then.
