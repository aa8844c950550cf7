# One missing key kept a whole field from starting

- **Found by:** A model tester of deploys: `deploy/field_restart_fails_for_one_new_controller`.
- **Showed as:** A field that restarted before a new controller's key was copied served no controller. A port in use did the same.
- **Cause:** A field took up all its controllers or none.
- **Fix:** Each has its own trouble, which is logged and tried again. A field exits only if it can serve nothing.
- **Tests:** `test_no_controller_holds_up_another`.
- **Cost:** None.
