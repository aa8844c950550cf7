# A deploy freezes a quick sliced task behind a slow one

- **Ids.** motion 8
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** A 100 ms task missed about 200 turns while a deploy waited for a run of 16 s.
- **Cause.** One flag held every long task back, and the slow run kept its small slices.
- **Fix.** [Tasks are held from the slowest down](../run-barrier.md), and a spread run gets whole slices. This comes with the roll.
- **Tests.** `RunBarrier.EachOperationAtAnySliceFindsWholeRunsAndHoldsUpNoQuickerTask`, `ThatHoldsForAProgramUnderTheLastReleasesRules` and `ARunThatIsSpreadOverALongIntervalIsHurried`.
