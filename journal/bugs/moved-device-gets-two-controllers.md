# A device that moves away from its hosts gets two writers

- **Ids.** devices 6, ioleads 5, core3 6
- **State.** Fixed.
- **Found by** a model tester of stock Modbus devices, and one that followed up leads on I/O.
- **How it showed.** The old controller's primary and standby had lost their uplink. Both deploys of the move ended with status 3, and the motor saw 40 edges a second.
- **Cause.** Only fields had to confirm a release. Hosts were thought to let go by their lease, which parts only the copies of one controller.
- **Fix.** A revision lists the addresses that controllers have `given_up`, until a later deploy has seen each controller without them. No deploy gives out one that is listed. A primary that still tries to send `safe` has not let go. The same holds for the devices of a removed controller.
- **Cost.** A move away from a controller with no primary needs all its hosts.
- **Test.** `MoveTest.test_it_moves_only_once_its_controller_is_seen_without_it`.
