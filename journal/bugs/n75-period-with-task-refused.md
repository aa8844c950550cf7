# The period of a controller with a task could not be lengthened

- **Found by** a model tester of deploys: `deploy/period_change_with_task_is_refused`.
- **How it showed.** The deploy failed with a compile error in the old program.
- **Cause.** The preview compiled the old sources for the new period.
- **Fix.** Each side is compiled for its own plant.
- **Test.** `test_a_period_is_lengthened_with_its_task`.
- **Cost.** None.
