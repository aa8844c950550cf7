# A deploy drops the latched pulses that wait for a slow task

- **Ids.** values 29
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A deploy moved a counting PROGRAM to the quick task after a burst. It counted 2 of 10 bottles, with no status bit or alarm.
- **Cause.** The queue is named after its instance and its input, and a new program that lacks it dropped it in silence.
- **Fix.** The change waits until every queue that it would drop is empty. If the program does not run or the queue is full, it raises the alarm instead. Status bit 4 is not set then, since only couplers and queues set that.
- **Tests.** `test_a_deploy_that_would_drop_its_queue_waits_until_that_is_empty` in `tests/e2e/programs/test_slow_tasks.py`.
