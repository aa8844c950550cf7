# A primary that cannot send to its PROFINET stations, but still hears them, trips them

- **Ids.** profinet 9
- **State.** Fixed.
- **Found by** a model tester of the PROFINET driver.
- **How it showed.** The switch dropped all frames from the primary's port to the stations, and none to it. In 12 of 14 cuts, p-net timed out and took its fault action before the controller moved.
- **Cause.** Nothing acknowledges a frame of outputs, and the inputs keep coming until the station's timeout. Only silence begins an urgent test of the paths.
- **Fix.** The primary pings one adapter or station about once a period, and a missing answer counts as that device's silence. The controllers of a thread share these pings. EtherNet/IP had the same fault, with three trips in three cuts. See the [tests of the way](../tests-of-the-way.md).
- **Tests.** `tests/e2e/devices/test_profinet_mute_host.py`, and `tests/open/cases/mute_primary_trips_its_adapter.py`.
