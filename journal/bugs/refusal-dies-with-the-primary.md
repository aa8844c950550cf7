# A refusal just before the primary's death locks nothing

- **Ids.** None. It was a lead, seen twice under random faults.
- **State.** No fix is possible. The manual has it as an assumption, and [devices-without-a-fix.md](../devices-without-a-fix.md) has the argument.
- **Found by** a model tester of clients.
- **How it showed.** A `stay_safe` device refused one request, and the primary died or froze within about 15 ms. The successor went on driving it.
- **Cause.** Only the primary hears a refusal, and it tells the other seats within a period.
- **Fix.** None. It can die before the answer even arrives, and the device keeps no record of a refusal. So the successor sees just what it sees after a plain death, in which it must not lock.
- **Test.** `KnownBugDevices.ARefusalJustBeforeADeathLocksTheDevice`.
- **Second reader.** A second model found that the proof holds.
