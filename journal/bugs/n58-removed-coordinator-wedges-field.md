# Removing a controller with no couplers wedged the field

- **Found by:** A model tester of deploys: `deploy/removing_coordinator_wedges_field`.
- **Showed as:** Every later revision failed with "bad optional access".
- **Cause:** The field listed the controller as served, although it had no rig to retire.
- **Fix:** It passes over controllers with no segments.
- **Tests:** `test_no_controller_holds_up_another`.
- **Cost:** None.
