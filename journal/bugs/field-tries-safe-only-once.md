# A field left a removed device on if that was failing just then

- **Ids.** core5 5, fixes11 3, fixes11 5
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A motor reset its connections for 2 s while a deploy removed it. It ran on, with no alarm. So it did when the field was stopped.
- **Cause.** The field tried for 10 s only while requests timed out. A connection that was turned away ended the attempt at once.
- **Fix.** A device that has had outputs is owed its safe values until it takes them or its own watchdog has run out. A field that gives up says so, and exits with 1. See [safe-values-are-owed.md](../safe-values-are-owed.md).
- **Test.** `tests/e2e/devices/test_busy_at_removal.py`, and `OwedDevice.*`.
- **Cost.** A field takes up to 10 s to stop if a device that is on has only just failed.
