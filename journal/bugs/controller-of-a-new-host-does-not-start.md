# A controller that comes with a new host does not start by itself

- **Ids.** deploy 16
- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it showed.** It stays `lost` until a resume and a start.
- **Cause.** A first run waits for an unformatted disk to catch up, which its new seat cannot do.
- **Fix.** The controller is founded on its hosts that the plant has already, and takes the new ones in as members. With fewer than two of those, or three with stock devices, the deploy says to format the new hosts. Nothing else can tell a new disk from one that has lost the controller.
- **Test.** `test_a_controller_that_comes_with_a_new_host_starts_and_takes_it_in`.
