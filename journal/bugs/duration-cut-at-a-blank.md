# A duration in a string was cut at its first blank

- **Found by** a model tester of the language. No release has it.
- **How it showed.** `STRING_TO_TIME('T#1m 30s')` was `T#1m`. Release 0.4.0 gave 0.
- **Cause.** To allow text after a value, the conversion read only the first word.
- **Fix.** A duration goes on while the next word on the line begins with a digit. If the whole is no duration, the result is 0.
- **What failed.** The first fix also joined digits, so `'T#1 5s'` was 15 s. A model tester found that (`blank_joins_digits_of_a_duration`). A blank must now follow a unit.
- **Tests.** `Conversions.ADurationMayHaveBlanksBetweenItsUnits` and `Conversions.ABlankDoesNotJoinTheDigitsOfADuration`.
- **Cost.** `'T#5s 12'` is 0, as in release 0.4.0.
