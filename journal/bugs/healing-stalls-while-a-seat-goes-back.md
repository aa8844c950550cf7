# Healing can stall if a host dies while a seat goes back

- **State.** Open.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 6664985 of the run `healing`.
- **How it showed.** There were seven hosts, and `heal_after` was 2 s. A controller with stock devices had e standing in for g. g came back with an old disk, and 1.6 s later d lost power. d had been the controller's standby earlier, but had no copy then. A second after that, the history said that the seat was to move from e to g. The status then showed `seats_changing` for 21 s, with no stand-in for d, while the five other controllers healed. It ended after a deploy and d's return. The controller kept its primary and standby, and nothing was lost.
- **Cause.** It was not traced. The move back may wait for the host that is gone, while healing waits for that move.
- **To repeat it.** Run `series.sh` with `healing`. It showed in one of the three such runs that were not overloaded.
- **Test.** None. It was seen once, and the order of events that brings it is not known.
