# A lossy cable at the devices moves the controller again and again

- **Ids.** H30
- **State.** Fixed.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A lossy cable at the devices moves the controller up to 36 times a minute.
- **Cause.** One lost handshake of the primary's, beside one that another host completed, was taken for a fault of the primary's. See [lost-answers.md](../lost-answers.md).
- **Fix.** Each seat says if it has lost two single handshakes within a minute. While any other seat is lossy or a suspect, the primary must fail three tests in a row before it hands over. The first loss still looks like the primary's own, so the controller can move away once, and back.
- **Tests.** `Lease.ALossyCableAtTheDevicesLeavesTheControllerWhereItIs`, and `tests/open/cases/lossy_cable_at_the_devices_moves_the_controller.py`.
