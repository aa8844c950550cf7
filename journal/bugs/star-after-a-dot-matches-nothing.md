# A `*` after a dot in a controller's name is no pattern

- **Ids.** doors 12
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use: controllers `line1.filler` and `line1.capper`, and `line1.*.N`. Got: "the plant has no controller 'line1'".
- **Cause.** A pattern ended at the first dot.
- **Fix.** A `*` counts anywhere in the controller's part, which is the longest that matches any controller. A description needs rules 0.9 for it, since a host of 0.8.0 would refuse the revision.
- **Tests.** `Exposing.AStarMayStandAnywhereInAControllersName` and `tests/open/cases/star_after_a_dot_matches_nothing.py`.
