# A deploy that passed a device between controllers exited with 1

- **Found by:** A model tester's lead, which a model developer reproduced.
- **Showed as:** "did not confirm the call in time" after 10 s, if the controller that got the device was described first and needed its inputs. The hosts finished 11 s later.
- **Cause:** Controllers that share a host change one at a time. The first waited for a device that only the second's change would free.
- **Fix:** `RolloutQueue` takes those first that pass on a device.
- **Test:** `test_a_device_passes_to_a_controller_that_is_described_earlier`.
- **Ruled out:** Two controllers that swap devices while both old couplers are off finish their deploy. A `stay_safe` device that is off while a deploy replaces its coupler
  holds that deploy up, as documented, and is locked when it returns.
