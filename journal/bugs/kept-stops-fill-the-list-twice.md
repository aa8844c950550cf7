# Stop presses that are kept already are refused for lack of room

- **Ids.** presses 5
- **State.** Fixed.
- **Found by** a model tester of the new order of commands, on real processes. No release had it.
- **How it showed.** A write of 20 Stop buttons to a stopped controller was confirmed. The same write again failed after 4 s.
- **Cause.** Each button counted as a new entry of the list, though a press that is still owed stands for the next.
- **Fix.** Only the buttons that need an entry count.
- **Tests.** `StopPressesThatAreStillOwedTakeNoMoreRoomWhenTheyComeAgain`.
