# Over a round trip of 56 ms, a new seat does not become a member

- **Ids.** overload 16
- **State.** Fixed.
- **Found by** a model tester of overload.
- **How it showed.** The deploy exited with 0, and `seats_changing` was still set 30 s later.
- **Cause.** The usher's round lasted 50 ms, and later answers were dropped.
- **Fix.** An answer that misses its round makes the later rounds that much longer, by up to a second.
- **Test.** `Members.ChangeOverALongRoundTrip`.
