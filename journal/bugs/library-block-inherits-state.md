# A `TON` got the state of the program's own timer

- **Ids.** operator5 3
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A deploy deleted a timer block and made its instance a `TON`. A purge of 12 s ended after 240 ms.
- **Cause.** That looked like a rename, so the `TON` got the other block's `M`, but no start.
- **Fix.** A block of the library and one of the program's own are unrelated, unless one extends the other.
- **Test.** `OnlineChange.GivesNoBlockOfTheLibraryTheStateOfAnother`.
