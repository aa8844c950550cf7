# Drains and turns count a witness as a standby

- **Ids.** seats 8, seats 11
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** Servers in two rooms all stopped at once, and lines halted. A drain was accepted, never ended, and left its host marked.
- **Cause.** Both counted every seat that was in service.
- **Fix.** Witnesses are left out. A controller with two servers and a witness now refuses a drain, as one with two hosts does. Giving it a fourth seat for the drain was not tried.
- **Tests.** `Turn.AWitnessIsNoStandby`.
