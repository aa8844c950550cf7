# A start during a change of period holds up the whole deploy

- **State.** Open.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seeds 10655147 and 7702275.
- **How it showed.** A deploy changed six periods while an operator had one controller stopped for a moment. The operator started it again. The deploy exited with 1: "revision 6 rebuilds k1, which is running". The five other controllers changed only after k1 was stopped again, and k1 then needed a resume. If the start comes a little earlier, the deploy changes nothing.
- **Cause.** The plan gives a stopped controller a new run, though the same change needs no stop while it runs. That choice is recorded in the revision.
- **Fix.** Not tried. A stopped controller that has a primary could change as a running one does. It would then keep its variables too.
- **Test.** None, since the start must come between the recording of the revision and the hosts' switch.
