# An earlier drain could undo a later undrain

- **Found by** a model tester of the fixes to calls, by reading. It was not seen on a plant.
- **How it would show.** A drain surveys the plant first, which takes a second beside a frozen host. An undrain that came meanwhile was confirmed, and then undone.
- **Cause.** The two were entered in the order in which they ended.
- **Fix.** They count in the order in which they were asked for, as [starts and stops](earlier-start-undoes-later-stop.md) do. The overtaken one is refused.
- **Test.** `OnceTest.AnEarlierDrainDoesNotUndoALaterUndrain`.
- **Cost.** None.
