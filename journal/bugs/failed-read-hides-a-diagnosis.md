# One failed read of a station's diagnoses was taken for none

- **State.** Fixed.
- **Ids.** outside 4
- **Found by** a model tester.
- **How it showed.** A busy station refused the read, and its diagnosis was never shown.
- **Cause.** A failure cleared the list, and nothing asked again.
- **Fix.** The last list stays, an alarm that is not read yet is shown as such, and the read is repeated at doubling intervals of up to 32 s.
- **Tests.** `OneStation.test_a_read_of_diagnoses_that_fails_is_repeated`.
