# A force is gone after a shutdown or a new run, and the machine runs

- **Ids.** tools 1, tools 2
- **State.** Fixed.
- **Found by** a model tester of release 0.8.0.
- **How it showed.** An output that was forced off came on, and no command had said a word.
- **Cause.** No run begins with forces. Only an unattended restart after a power cut stopped for that.
- **Fix.** Every start from a state with forces begins stopped, unless a resume has `--start`. The resume and the shutdown say so. A deploy that would begin a new run is refused.
- **Tests.** `Force.NoneComesBackFromTheDiskAndSoTheRunBeginsStopped`, and `test_no_force_is_lost_without_a_word_and_a_stop` in `tests/e2e/starts/test_holds.py`.
