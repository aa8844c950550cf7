# Three vendors' forms were refused, or got no clear message

- **Found by** a model tester of users' programs: `in-out-constant-string`, `instance-brackets`, `repeat-without-brackets`.
- **How it showed.** A literal for `VAR_IN_OUT CONSTANT`, and `TON()`, were refused. A repeat with no brackets got a bare syntax error.
- **Cause.** They are not in the standard.
- **Fix.** The first two are taken, and the third is named.
- **Test.** `VendorsForms.AreTakenOrNamed`.
