# A comparison with a REAL lost the digits of its left side

- **Found by** a model tester of the language's fixes, with `real_left_loses_digits`. No release had it.
- **How it showed.** With `UDINT` totals near 4,000,000,000 and a `REAL` dose of 0.25, `Total * 0.001 - Start * 0.001 >= Dose` was TRUE after 129 pulses, not 250.
  `EXP(n * 20.0) / EXP(n * 20.0)` on the left was not a number, and `n * 1.0E300 > r` did not compile.
- **Cause.** The fix of [comparisons that depend on their side](real-comparison-depends-on-side.md) worked the whole left side out as a `REAL`, its integers included.
- **Fix.** That fix is undone, so its bug is open again.
- **Test.** `Comparisons.WithARealKeepTheDigitsOfTheLeftSide`.
