# A deploy exits with 0, though the host that would start the controller lacks it

- **Ids.** leads 28, leads 32
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** The only host of a controller was down. It later booted before etcd, and ran the old program, or restarted the machine though `"wait"` had been deployed.
- **Cause.** Seats that had yet to join counted as proof. A change of `after_power_loss` was not seen as a change of the controller.
- **Fix.** The revision must be on most of the counted seats as well as on most of all. `after_power_loss` and `trust_disks` count as changes.
- **Tests.** `LoneHostTest` in `tests/e2e/deploy/test_stopped_seats.py`.
