# A deploy exited with a bare refusal, though it was recorded

- **Ids.** tools 5
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A host refused the token just after the record. The program changed 13 s later.
- **Cause.** Only failures of the rollout itself said that the revision was recorded.
- **Fix.** All that follows the record is caught in one place.
- **Test.** `test_a_failure_after_the_record_says_that_it_is_recorded` in tests/e2e/deploy/test_interruptions.py.
