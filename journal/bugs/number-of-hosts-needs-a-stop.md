# Some changes in the number of hosts need controllers stopped

- **Ids.** J64
- **State.** Fixed.
- **Found by** a model's review of the promises that read narrower than in 0.4.0.
- **How it shows.** A deploy from four or five hosts to three, or from six to four, is refused while a controller runs. So is a third host, for one that has no couplers or has `on_standby_loss = "stop"`. Release 0.4.0 took these.
- **Cause.** A running controller keeps its number of seats. In 0.4.0 [one death could then stop it](n72-seat-count-after-growing-or-shrinking.md), which the refusal prevents.
- **Fix.** A primary [changes its members](../members.md), under a majority of both the old and the new ones.
- **Test.** `test_deploy_guards.SeatCountTest.test_a_plant_shrinks_under_a_running_controller`, and `tests/sim/members_test.cpp`.
