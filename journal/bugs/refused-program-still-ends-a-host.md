# A host that has refused a program for lack of memory ends a moment later

- **State.** Fixed.
- **Ids.** holds 3.
- **Found by** a model tester.
- **How it showed.** With 12 MB left under `ulimit -d` and busy CPUs, hosts aborted after the refusal or its rollback. `ShortageTest` failed in 10 runs of 24.
- **Cause.** A host compiles a program before it knows its size, which takes three times the image. That came from the heap of whichever thread did it, and heaps never shrink. So other threads had nothing left.
- **Fix.** With under 256 MB to spare, the compiler's large blocks get mappings of their own, which go back when they are freed. They are still missing for the moment that it compiles.
- **Tests.** `test_a_program_that_no_host_has_room_for_ends_none_and_can_be_taken_back` in `tests/e2e/hosts/test_memory_limits.py`, eight at a time on three CPUs.
