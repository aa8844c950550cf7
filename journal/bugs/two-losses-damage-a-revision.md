# Consent to two losses of two controllers made a revision that nothing could read

- **Ids.** operator 7, operator 8
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A stopped deploy exited with 0, and the old program started. In a running plant every later deploy failed.
- **Cause.** The JSON library writes two lists of two strings as an object.
- **Fix.** The lists are built explicitly, and the object is read too. Each revision is decoded before it is recorded.
- **Tests.** `Losses` and `Archive` in tests/deploy/recovery_test.cpp.
