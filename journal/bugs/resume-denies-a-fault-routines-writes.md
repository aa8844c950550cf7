# After a restart, a resume denies what a fault routine wrote

- **Ids.** axes 5
- **State.** Fixed.
- **Found by** a model tester of the fixes to motion and Logix.
- **How it showed.** `vplc resume` said that retained variables were as before the scan that faulted, though they were [as the fault routine had left them](fault-routines-writes-are-undone.md).
- **Cause.** The flag that tells of a kept scan is not retained.
- **Fix.** Where the flag is clear and the program has fault routines, the answer names both cases.
- **Tests.** `test_a_resume_after_a_restart_does_not_deny_what_the_routine_wrote`.
