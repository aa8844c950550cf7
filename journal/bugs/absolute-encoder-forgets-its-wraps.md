# An absolute encoder forgets its wraps in a restart

- **Ids.** motion 37
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A rotary table was homed 72 degrees wrong.
- **Cause.** The wraps of its 32 bits were not retained.
- **Fix.** With `AbsoluteEncoder`, the axis retains its count in quarters of that range. That changes once in 2^30 counts, so it wears no disk.
- **Tests.** `Encoder.AnAbsoluteOneKeepsItsAngleThroughARestartAfterItsCountHasWrapped`.
