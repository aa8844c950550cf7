# With a clock that is behind, a resume said "saved 0.0 s ago", and did not name an empty disk

- **Found by** a model tester of the core: `resume_hides_loss_when_clock_is_behind`.
- **How it showed.** After a power cut one host of two had lost its disk, and the other's clock was an hour behind. A stale state passed for fresh, and nothing named the disk that had the lost write.
- **Cause.** `Slot::restore` turned a negative age into 0, and an empty disk is named only if it is younger than the state.
- **Fix.** The age stays negative. The resume then says that it is unknown, and names every host that started with an empty disk.
- **Test.** `RunningPlant.AStateOfUnknownAgeMayBeOlderThanAnyEmptyDisk`, and the age in `tests/store/slot_test.cpp`.
- **Limit.** A clock that is behind by less than the state's age cannot be told from a right one. The age is then too short by as much, and a disk that was emptied in that time is not named.
  This is open, and no fix was built. The hosts would have to say whether they had a state of that controller when the resume began, which needs no clock.
  `test_slow_clock.py` shows it, as an expected failure.
