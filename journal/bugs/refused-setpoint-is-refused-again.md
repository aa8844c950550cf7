# A panel's refused setpoint was refused again and again

- **Ids.** fixes9 5, fixes9 6
- **State.** Fixed.
- **Found by** a model tester of the latest fixes.
- **How it showed.** A panel that repeated a setpoint within 10 ms of its refusal was refused twice more. One that wrote in a cycle was refused every time beside one that connected anew for each write.
- **Cause.** Both came with [the order of setpoints](panel-setpoint-is-delayed.md). An answer counted only after 10 ms of quiet, and only writes that were made could show a cycle.
- **Fix.** The host waits for that quiet before it sends a refusal. From the second refusal in a row, refused writes count towards a cycle. Counting the first too would make every repeat a part of a cycle, which a third panel's delayed setpoint could overwrite.
- **Test.** `tests/e2e/calls/test_setpoints.py`.
