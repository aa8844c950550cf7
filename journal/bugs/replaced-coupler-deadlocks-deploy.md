# Replacing a device's coupler deadlocked the deploy

- **Found by:** A model tester of clients: `replacing_a_coupler_deadlocks_deploy`, also with `--rollback` and `--stopped`. No release had it.
- **Showed as:** A new coupler with inputs, and neither `status_at` nor `substitute`, was to take the device of one that goes. The deploy never finished.
  So it was when two controllers swapped such devices.
- **Cause:** The change waited for the new coupler's inputs, and the field withheld that coupler until the change had let go of the old one.
- **Fix:** Such a coupler comes into service at once, but only reads. It writes `setup` and outputs once the old one has left, and takes no reset or permit before that.
  If its program has changed and the device is still another's after 5 s, it is silent until it gets it.
- **Tests:** `test_succession`.
- **Cost:** The device gets the reads of both couplers meanwhile. The new one's first inputs are read under the old one's `setup`.
- **Notes:** Changing the program first would have run it on zeros, or made all its outputs safe while it waited.
  Only a controller that gives up a coupler reads ahead, since no other can be part of such a circle.
