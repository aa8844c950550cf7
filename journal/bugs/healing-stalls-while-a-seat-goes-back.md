# Healing can stall if a host dies while a seat goes back

- **State.** Fixed.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 6664985 of the run `healing`.
- **How it showed.** There were seven hosts, and `heal_after` was 2 s. A controller with stock devices had e standing in for g. g came back with an old disk, and 1.6 s later d lost power. d had been the controller's standby earlier, but had no copy then. A second after that, the history said that the seat was to move from e to g. The status then showed `seats_changing` for 21 s, with no stand-in for d, while the five other controllers healed. It ended after a deploy and d's return. The controller kept its primary and standby, and nothing was lost.
- **Seen again** at df7153f9, in seed 16370884. That controller had Modbus devices, one standby and four seats: c and b with its copies, and a and e standing in. The history said that a's seat was to go back to d, and its standby b lost power at about that time. It took e as its standby, and stayed in `seats_changing`. When c died 18 s later it ran on e alone, though a and d were up, and two writes were not confirmed. The move ended 87 s after it began, a second after b and c were back. Nothing was lost.
- **Cause.** A controller with stock devices has four members, so the stand-in goes before the other host comes. With one more dead, the stand-in was needed as the third witness, and got its vote back. A step lets no voter go, and was taken back only if it had not been stored. So it never ended, and healing says nothing in the middle of a step.
- **A second cause.** The seat that was to go could vote but take no copy. After a second death the primary ran alone beside it, and with its writes on one live disk it could let no host go. That needed no death within the step, and also struck moves of three seats with no couplers. With a witness host, one death was enough.
- **Fix.** [A seat that is to go stays in place of one that is silent](../healing.md#a-death-during-a-move).
- **Tests.** `Healing/SeatGoesBack` and `Healing/SeatMoves` kill each host at each step, for eight kinds of controller. Six of their 13 cases failed before the fix. `spec/steps` breaks without either half of the rule.
