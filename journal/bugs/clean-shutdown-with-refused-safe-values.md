# A shutdown was clean though a station took no safe values

- **State.** Fixed.
- **Ids.** stock 11
- **Found by** a model tester.
- **How it showed.** An output module said in each frame that it did not take its outputs, and held them. Every host exited with 0.
- **Cause.** Safe values counted once they had been sent.
- **Fix.** Those that a station refuses count neither as sent nor as feeding it.
- **Tests.** `SafeDevices.AShutdownNamesOneThatSaysItTakesNoSafeValues`.
