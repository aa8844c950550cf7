# A leftover learner left a cleanly stopped controller `lost`

- **Found by** a model tester of the fix to clean stops: `learner_makes_clean_stop_lost`. Release 0.4.0 has it too.
- **How it showed.** With periods of 2 s or more, the field and one host, or two hosts of three, stopped cleanly and started a second later. Controllers were `lost` until `vplc resume`.
- **Cause.** A learner on the host that stayed up says that it is live for three periods and 500 ms after the run's end. The returning seat with the final state took that for a run, and its starter rested for good.
- **Fix.** A seat with a final state does not rest for a live seat that knows of no later epoch. It pauses and asks again: `Starter::gives_way`. It still starts nothing while any seat is live.
- **Not tried.** Waking a resting seat on a survey. Two spare seats could keep waking each other.
- **Test.** `StaggeredStop.TwoHostsOfThreeStartAgainBesideALeftoverLearner`.
- **Cost.** The start waits until the learner has given up.
