# A field left a removed device on if that was failing just then

- **Ids.** core5 5, fixes11 3, fixes11 5
- **State.** Open for a device that answers with an exception, or has failed for over 10 s.
- **Found by** a model tester of the core.
- **How it showed.** A motor reset its connections for 2 s while a deploy removed it. It ran on, with no alarm. So it did when the field was stopped.
- **Cause.** The field tried for 10 s only while requests timed out. A connection that was turned away ended the attempt at once.
- **Fix.** A device that may be on and gives no answer is tried again, until 10 s after its last exchange. One that refuses is not, since requests may feed its own watchdog.
- **Test.** `tests/e2e/devices/test_busy_at_removal.py`, with an expected failure for the exception.
- **Cost.** A field takes up to 10 s to stop if a device has only just died. At first that held for any dead device, which kept the field's other lines off at each restart.
