# A renamed MC_Stop holds its axis for good

- **Ids.** motion 30
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A deploy renamed an `MC_Stop` that held its axis, which stayed in `mcStopping`. By reading, a removed jog ran on and a removed probe kept the drive's.
- **Cause.** Only the block could undo what it had begun.
- **Fix.** The axis has a reference to each such block, which a deploy that removes the block makes NULL. The axis then lets go, halts or frees the probe. Such a deploy now asks for `--accept-loss`. Only eight stops at once are tracked.
- **Tests.** `Change.ThatRemovesABlockEndsItsHoldItsJogAndItsProbe`.
