# The page calls the outputs of a starting controller safe

- **Ids.** truth 2
- **State.** Fixed.
- **Found by** a model tester. Release 0.8.0 has it too.
- **How it showed.** All three hosts died, and two came back. The controller was `starting`, and the page said that its outputs were safe. Its Modbus device had `own_watchdog = "none"`, and was still on.
- **Cause.** The status doubts the outputs of stock devices only once the controller is `lost`, and the page took no doubt for proof.
- **Fix.** For a controller that is `starting` or `refused`, the page says that no program drives the outputs, and that a device with no watchdog may still be on.
- **Test.** `test_a_controller_that_has_not_started_may_have_left_a_device_on` in tests/web/test_claims.py.
