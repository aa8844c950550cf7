# A late scan gives a continuous task its whole slice

- **Ids.** motion 41
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** No scan after 15 stalls was short, unless the program also had a slow periodic task.
- **Cause.** The primary hurried only a program that has such a task.
- **Fix.** It hurries any program that has sliced tasks.
- **Tests.** `LateScan.GivesAContinuousTaskNoSliceThoughNoTaskHasAnInterval`.
