# A slow task misses presses, by its kind or its way of reading them

- **Ids.** scada 4, scada 7a, scada 7b, scada 9
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** Tasks counted 0 to 3 of 12 confirmed presses that they read through a pointer, an interface or a wired member, or if they had a `SINGLE` besides their interval.
- **Cause.** The press lasted one scan, since no slow task was known to use the tag.
- **Fix.** A task's reach has the addresses of its wired members, and a task with an interval always counts. Under rules 0.9, a task that uses a pointer gets every press in its own view. That part needs a deploy, since with one view it would stretch every press for the quick tasks.
- **Tests.** `IsSeenThroughAPointer`, `IsSeenThroughAWiredMemberWhichNoReadShowsOn` and `EachTaskCountsEachOneThroughHaltsTakeoversAndADeploy` in `tests/sim/press_test.cpp`.
