# A primary that cannot send to its PROFINET stations, but still hears them, trips them

- **Ids.** profinet 9
- **State.** Open.
- **Found by** a model tester of the PROFINET driver.
- **How it showed.** The switch dropped all frames from the primary's port to the stations, and none to it. In 12 of 14 cuts, p-net timed out and took its fault action before the controller moved.
- **Cause.** Nothing acknowledges a frame of outputs, and the inputs keep coming until the station's timeout. Only silence begins an urgent test of the paths.
- **Fix.** None yet. The primary would have to ping one of its stations in every period or two, and take a missing answer as it takes silence.
- **Test.** `tests/e2e/devices/test_profinet_mute_host.py`.
