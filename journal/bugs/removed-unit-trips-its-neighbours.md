# A removed dead unit trips the others behind its gateway for good

- **Ids.** sense 2
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A gateway waited 0.5 s for a dead unit, which is longer than the manual advises. Each try tripped the live unit beside it, every second. With release 0.8.0 that ended 10 s after a deploy had removed the dead one. Now it never did, not even after a stop and a start.
- **Cause.** A removed device with no watchdog of its own [is tried until it answers](removed-silent-device-stays-on.md).
- **Fix.** The tries end if a unit at the same address trips once the removed one has been silent for 10 s. A gateway that fails as a whole trips them all at once, so its removed units are still tried. The cost is that such a unit stays on if it returns later, as with 0.8.0.
- **Tests.** `tests/open/cases/removed_dead_unit_trips_its_neighbour_for_good.py`.
