# A change from INT to REAL reset a value that fits

- **Found by** a model tester of deploys: `deploy/integer_to_real_is_reset`. A later tester of the operator's tools found that a new enumerator reset a number with no name.
- **How it showed.** 1200 became 0.0, with no word.
- **Cause.** Integers and reals counted as unrelated, and an enumeration went only by names.
- **Fix.** Numbers convert both ways, rounded and clamped, and need consent if retained and at risk. A number with no name stays.
- **Test.** `Identity.ANumberKeepsWhatFitsBetweenIntegersAndReals`, `Identity.AnEnumerationKeepsANumberThatHasNoName`.
