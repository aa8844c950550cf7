# Over a round trip of 12 ms or more, healing never sees a host return

- **Ids.** overload 8, overload 9
- **State.** Fixed.
- **Found by** a model tester of overload.
- **How it showed.** A host that was back after a cut of 5 s was healed away. One that had been healed away never got its seats back.
- **Cause.** A silent host had 30 ms in each round, and its request made no progress between rounds. A connection with TLS needs three round trips, and had timed out by the next round.
- **Fix.** While a question is open, the healer attends to it every 50 ms of its pause.
- **Test.** `SlowLink.AHostThatIsBackIsSeenThoughItsAnswerMissesTheRound`.
