# A deploy blames its program for an older fault

- **Ids.** again 4
- **State.** Fixed.
- **Found by** a model tester. Release 0.8.0 has it too.
- **How it showed.** A faulted controller's program was corrected while the plant was off, and it waited for `--accept-loss`. That deploy said that it had "faulted with their new program", and advised a rollback. The new program had never run.
- **Cause.** A controller with no run shows no fault, so the one of its stored state seemed new.
- **Fix.** If a faulted controller had no run before the deploy, the message says that the fault may be older, and advises no rollback. The command still exits with 1, since it cannot tell.
- **Test.** `tests/open/cases/deploy_blames_its_program_for_an_old_fault.py`.
