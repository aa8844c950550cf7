# A fault routine's writes are undone

- **Ids.** engineer 2
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A routine unlatched `Auto` and left the fault standing. At the resume the motor started by itself.
- **Cause.** Every scan that faults was undone whole.
- **Fix.** [A scan in which a fault routine has begun stays as far as it got](../logix-faults.md).
- **Tests.** `KeptScan` in the simulator.
