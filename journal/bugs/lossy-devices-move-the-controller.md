# A lossy cable at the devices moves the controller again and again

- **Ids.** H30
- **State.** Fixed.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A lossy cable at the devices moves the controller up to 36 times a minute.
- **Cause.** One lost handshake of the primary's, beside one that another host completed, was taken for a fault of the primary's. See [lost-answers.md](../lost-answers.md).
- **Fix.** Each seat says if it has lost two single handshakes within a minute. While any other seat is lossy, the primary must fail six tests in a row before it hands over, and three while one is a suspect. Three for both still gave about three moves a minute in the simulator, where 6% of the round trips were lost: such a cable begins dozens of rounds a second. Six gave no move in 16 minutes, and two with two standbys. The first loss still looks like the primary's own, so the controller can move away once, and back.
- **Tests.** `Lease.ALossyCableAtTheDevicesLeavesTheControllerWhereItIs`, `Lease.ThousandsOfLossesAtTheDevicesSeldomMoveTheController`, and `tests/open/cases/lossy_cable_at_the_devices_moves_the_controller.py`.
