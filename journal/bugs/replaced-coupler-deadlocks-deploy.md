# Replacing a device's coupler deadlocked the deploy

- **Found by:** A model tester of clients: `replacing_a_coupler_deadlocks_deploy`, also with `--rollback` and `--stopped`. No release had it.
- **Showed as:** A new coupler with inputs, and neither `status_at` nor `substitute`, was to take the device of one that goes. The deploy never finished.
- **Cause:** The change waited for the new coupler's inputs, and the field withheld that coupler until the change had let go of the old one.
- **Fix:** Such a coupler comes into service at once, but only reads. It writes `setup` and outputs once the old one has left, and takes no reset or permit before that.
- **Test:** `test_a_coupler_whose_inputs_are_needed_takes_the_device_of_one_that_goes`.
- **Cost:** The device gets the reads of both couplers meanwhile. The new one's first inputs are read under the old one's `setup`.
- **Notes:** Changing the program first would have run it on zeros, or made all its outputs safe while it waited. Reading ahead is kept to one controller:
  another's program would seem to drive a device that it does not have, for as long as the first one's change is unfinished.
