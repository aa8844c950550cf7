# Coupling again to a rising cam takes its slave back

- **Ids.** motion 17
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A feed at 550 was halted and coupled again, and ran back to 50.
- **Cause.** The gap to the cam left out the rise of whole cycles.
- **Fix.** It includes that, as the manual's formula does.
- **Tests.** `Coupling.ASlaveIsStillOnARisingCamAfterSomeCycles`.
