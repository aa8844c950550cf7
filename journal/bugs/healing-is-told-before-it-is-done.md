# Healing tells of a move as it begins, and nothing tells that it is over

- **State.** Fixed.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 2813782.
- **How it showed.** Four of seven hosts died, 3 to 4 s apart. For a controller of 400 ms, the history said "gives up its seat" of each that was left to it, and the status showed no `seats_changing`. Then `vplc shutdown` exited with 0. At the next start the controller waited for two of the dead hosts, and a resume asked for `--force`. It started by itself when they came back, and nothing was lost.
- **Cause.** The event and `stand_ins` come with the amendment that closes the seat. The members follow one host at a time, and each step takes some scans. The status showed `seats_changing` on and off meanwhile, since it was set only during a step. With one death at a time and `heal_after = "1500ms"`, all seats were free 3 to 11 s after the death.
- **Fix.** The status has `seats_changing` until the members are those of the layout. The event says that a move is to come, and a second one tells when the former host is no longer needed.
- **Test.** `Members.AreShownAsChangingUntilTheyAreThoseOfTheLayout`.
