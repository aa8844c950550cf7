# `a <= Level` and `Level >= a` differed for a REAL

- **Found by** a model tester of clients, with `real_comparison_depends_on_side`.
- **How it showed.** For a `REAL` of 0.7, `SEL(Big, 0.5, 0.7) <= Level` was FALSE, and so was `Tenths / 10.0 <= Level`. Turned round, both were TRUE.
- **Cause.** Only the left operand gave its type to the other, as [for shifts](shift-on-the-left-has-32-bits.md), so the left was an `LREAL`.
- **Fix.** An `LREAL` on the left of a comparison with a `REAL` is checked again with that hint, and taken so if it comes out as a `REAL`.
  Checking the right first would have lost the hint that it gets from the left.
- **Limit.** Each nested comparison can double the work, so a left side with comparisons more than three deep stays an `LREAL`. Arithmetic and `LE(a, b)` are unchanged.
- **Test.** `Comparisons.OfARealMeanTheSameOnBothSides`.
- **Cost.** A stored revision keeps the old meaning until the next deploy.
