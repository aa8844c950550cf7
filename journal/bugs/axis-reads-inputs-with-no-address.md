# An axis relies on inputs that have no address

- **Ids.** motion 24, motion 36
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A probe whose edge had no address was `Done` with 0. An axis that a deploy made simulated kept its last `Lag`, so no move was `Done`.
- **Cause.** The axis guessed from their values which members are wired.
- **Fix.** The compiler tells it. A change of its wiring resets all that came from its feedback.
- **Tests.** `Feedback.AProbeNeedsTheAddressOfItsEdge` and `Feedback.AnAxisThatLosesItsDriveKeepsNothingOfIt`.
