# Tasks merged, or ran out of order

- **Found by** model testers: `language/tasks_of_two_resources_merge`, `leads/task_without_priority_runs_late`.
- **How it showed.** A 20 ms task ran every 100 ms, and a task with no priority ran after programs with no task.
- **Cause.** Tasks had one table by name, and no priority equalled no task.
- **Fix.** A name belongs to its resource, and such a task has the last priority but one.
- **Test.** `Tasks.*`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
