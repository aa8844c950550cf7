# An early silence and a much later one keep a controller off its host

- **Ids.** again 3
- **State.** Fixed.
- **Found by** a model that read [the fix for hosts whose outputs are dropped](return-to-a-mute-host-trips-again.md). It was shown only in the simulator, and no release has it.
- **How it showed.** An adapter was silent for a moment just after a controller had returned to its host, while no other host reached it. Another silence moved the controller away 22 s later, and it did not come back.
- **Cause.** `DevicePaths::weigh_try` forgot the host's absences once it had heard the adapter for long, but not that it had failed its try.
- **Fix.** It forgets both.
- **Test.** `AdapterPaths.AHostThatHeardItForLongAfterAnEarlySilenceIsTriedAgain`.
