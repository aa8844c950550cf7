# A deploy that makes a program larger ends every host that is short of memory

- **State.** Fixed.
- **Ids.** sizes 2.
- **Found by** a model tester.
- **How it showed.** With 10 MB to spare on each host, a deploy of a program of 4 MB aborted all three.
- **Cause.** The lane and the store took their larger buffers after the change, where nothing can be undone.
- **Fix.** A host takes a larger program, or a new seat, only if the machine, its control groups and its own limits leave twelve times the image, and as much for each earlier offer that has yet to take its memory. Otherwise the deploy fails with both figures, the old program runs on, and a rollback works. This is a test and no reservation: memory that something else takes between the offer and the change can still end the host.
- **Tests.** `ShortageTest` in `tests/e2e/hosts/test_memory_limits.py`.
