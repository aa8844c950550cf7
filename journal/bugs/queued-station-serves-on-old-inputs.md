# A station behind a queue served on old inputs

- **State.** Fixed.
- **Ids.** stock 3, stock 4, stock 14
- **Found by** a model tester.
- **How it showed.** Under a `watchdog` of 120 ms it served on inputs of 450 to 600 ms: at each new connection, once a long queue had shrunk, and with a fast timer.
- **Cause.** A station's connection began with no known delay, and a guess from its counters capped and lowered what pings had shown.
- **Fix.** It begins with the round trip of its start-up, and is pinged from its first frame. [Only a round trip lowers the delay](../round-trips.md), for adapters too.
- **Tests.** `QueuedStation` in `test_late_inputs.py`, `EnipLag.TakesNoFastTimerForAQueueThatEmpties`, `EnipLag.FindsAQueueOfAnyLengthThatWasThereBeforeItAndHasShrunk`.
