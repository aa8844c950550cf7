# A panel's older write once replaced a confirmed setpoint

- **Ids.** H2
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A panel's older write once replaced a confirmed setpoint during a change of period; the cause is only likely.
- **What is known.** Outside check, seed 2899919. The record is lost. Three ways were found and mended, and of the likeliest the journal says "nothing proves that". It has not come back in later checks. Probably fixed. See [panel-conflicts.md](../panel-conflicts.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
