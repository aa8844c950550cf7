# One capture condition hides another

- **Ids.** tools 9
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** `Jam` turned true 0.7 s after `High`. Neither the history nor the list of captures has it, so it seems never to have happened. Nor does the second of two in one scan get an event.
- **Cause.** Traced. src/capture/track.cpp:109 returns for any condition within the aftermath, and condition.cpp:100 gives only the first. Past the rate limit, each condition does get its own event.
- **Fix to try.** Tell of each condition, with the id of the capture that it shares.
- **Test.** `tests/open/cases/one_condition_hides_another.py`, as an expected failure.
