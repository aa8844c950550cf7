# After `ABS`, an infinite real converts to 0 or a negative time

- **Ids.** values 33
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** `REAL_TO_UINT(ABS(Way / Speed))` gave 0 at `-O2`, and the type's limit at `-O1` and `-O0`.
- **Cause.** `ROUND` tests the result of `llrint`. Where gcc knew that the real was not negative, it took the same of the result, and dropped the test.
- **Fix.** Under the rules of 0.9 an empty `asm` hides where the result came from. It adds no instruction.
- **Tests.** `SameBits.WithAndWithoutOptimisation`. It runs random lines with numbers, times, strings, the library's blocks and Logix instructions on awkward values, as shipped and at `-O0` with traps. With the fix, 56 programs showed no other difference and no trap. It has no motion blocks, charts or PackML.
