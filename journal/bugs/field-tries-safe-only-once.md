# A field left a removed device on if that was failing just then

- **Ids.** core5 5
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A motor reset its connections for 2 s while a deploy removed it. It ran on, with no alarm. So it did when the field was stopped.
- **Cause.** The field tried for 10 s only while requests timed out. A connection that was turned away ended the attempt at once.
- **Fix.** A device that may be on and gives no answer is tried again for those 10 s.
- **Test.** `test_a_field_that_lets_go_of_it_tries_again`.
- **Cost.** A field takes 10 s to stop, or to let go, if a device that it drove has died.
