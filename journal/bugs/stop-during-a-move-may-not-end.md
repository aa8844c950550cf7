# A stop of all hosts during a move may not end a run cleanly

- **State.** Fixed.
- **Found by** the simulator, in one clean stop of 375 during a change of [members](../members.md), for a controller with no couplers.
- **How it showed.** The run did not end, so the controller needed a resume.
- **Cause.** A learner's host had exited and was paired afterwards, and the witnesses that could vote it out had exited too. A real host departs first, which the simulator's stop leaves out.
- **Fix.** None in the product. The simulator's test now stops hosts as `vplc host` does.
- **Test.** `Members.StartByThemselvesAfterAShutdownAtAnyStep`. Real processes never showed it. A model tester stopped six hosts 50 times, 0.2 to 1.8 s into a deploy that moved 24 such controllers. Half of the stops were by `vplc shutdown`, and half by a signal to each host. All controllers started by themselves afterwards.
