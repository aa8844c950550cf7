# `SHL(1, 40) > l` and `l < SHL(1, 40)` differed

- **Found by** a model, from reading the code.
- **How it showed.** For a `LINT` of 5, the first was FALSE. So was `(SHL(1, n) AND bits) <> 0` for a set bit above 31.
- **Cause.** The left operand gives its type to a literal on the right, but not the other way round.
- **Fix.** If the left is made only of numbers and their shifts or rotations, the right is checked first and gives its type. They still run in the order written.
  Outside comparisons a type of under 32 bits is not given, since that could only lose bits.
- **Test.** `Shifts.OfALiteralMeanTheSameOnBothSides`.
- **Cost.** None. A stored revision keeps the old meaning until the next deploy.
