# A new program ran on zeros in place of a new coupler's inputs

- **Ids.** core5 2
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** The hosts stalled for 1.6 periods just before the change. Its scan read a level of 0, and opened a valve.
- **Cause.** The coupler was ready by an answer of any age, but valid only by a recent one. One that had never been heard halted nothing. [The same fix for devices](program-runs-without-a-new-device.md) had missed this sibling.
- **Fix.** The change waits for inputs that its scan will take, and no needed coupler is excused.
- **Test.** `Rewiring.AStallAroundTheChangeRunsNoScanWithoutANeededCoupler`.
