# An interrupted `backup --all` blocked its folder

- **Ids.** tools 11
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The repeat said that the folder was not empty.
- **Cause.** It counted the draft that the first had left.
- **Fix.** A draft is marked, and locked while its backup runs. The next backup deletes one that is not locked.
- **Test.** `test_an_interrupted_backup_does_not_block_its_folder` in tests/e2e/deploy/test_interruptions.py.
