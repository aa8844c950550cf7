# A rounding error reverses the current direction

- **Ids.** motion 23
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** After a move of +1, `mcCurrentDirection` ran backwards.
- **Cause.** The last velocity was -1.8e-15, which was compared with 0.
- **Fix.** A velocity under 1e-9 has no direction.
- **Tests.** `Block.ARoundingErrorAtTheEndOfAMoveIsNoDirection`.
