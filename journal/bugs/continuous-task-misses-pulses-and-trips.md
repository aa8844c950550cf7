# A continuous task, or one with SINGLE, misses latched pulses and trips

- **Ids.** motion 7, motion 31, scada 28
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A continuous task of five slices counted 4 of 20 pulses and 2 of 10 trips, with no alarm. A periodic task that also has `SINGLE` counted 1 of 16.
- **Cause.** Only a task whose condition was the plain test of an interval got its queues.
- **Fix.** Under rules 0.9 every task with an interval gets them, and so does a continuous one. A task that has the address of any input gets them for all.
- **Tests.** `OfEveryKindSeesEachPulseAndTripHoweverItReadsThem` in `tests/st/task_input_test.cpp`.
