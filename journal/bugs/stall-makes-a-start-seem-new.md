# A start that has waited in a stalled MQTT node or `vplc-opcua` undoes a later stop

- **Ids.** wires 4, wires 16
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** Either was paused for 0.3 s while a start reached it. Another client's stop was confirmed meanwhile, and the start was then made. So was one that waited behind its own client's stop, if the pause delayed that one's answer.
- **Cause.** Both dated a start by when they read it, or read the answer to their own stop.
- **Fix.** What is read just after a stall of over about 0.1 s counts as having come before it. A start always keeps that date, and names the mark of its own stop, which does not refuse it while it is the latest. A shorter stall needed [another fix](short-stall-makes-a-start-seem-new.md).
- **Tests.** `Errands.ACommandCountsAsSentBeforeTheStallInWhichItCame`, `opcua/test/deadline.js` and `tests/open/cases/stall_hides_a_stop_behind_an_own_one.py`.
