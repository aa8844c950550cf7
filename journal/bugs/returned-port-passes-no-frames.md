# A port that had left and come back passed no PROFINET frame or ARP

- **State.** Fixed.
- **Ids.** outside 5
- **Found by** a model tester.
- **How it showed.** Its host stayed the standby, and a death then paused or tripped the station.
- **Cause.** Linux unbinds a packet socket for good when its interface leaves.
- **Fix.** Each test of the paths binds it again if need be, and makes the routing rules for a port's new name.
- **Tests.** `OneStation.test_a_port_that_has_been_away_passes_frames_again`.
