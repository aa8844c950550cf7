# An output number gets a value that neither of its two writers wrote

- **Ids.** carry 4
- **State.** Fixed.
- **Found by** a model tester of the fixes to carried values.
- **How it showed.** A quick task wrote 255 and a sliced one 256, and the output became 511. Release 0.8.0 gave 256.
- **Cause.** A mere test, as in `Odd := Speed.0`, made the number a field of bits, which a run merges bit by bit.
- **Fix.** Bits and masks that only go into a `BOOL` do not count.
- **Tests.** `TaskSlices.ANumberWhoseBitsAreOnlyTestedStaysWhole`.
- **Left.** A number that is masked on its way into another number still counts as bits. The manual asks for one writer of each output.
