# An unattended restart misses a stop that only the last host had

- **Ids.** leads 39, leads 40, A3, A4
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** One server outlived the others and took a stop. It then stayed off, or had its disk put back. The machine started by itself, and a count went back.
- **Cause.** `after_power_loss = "restart"` switched off the doubts that a resume has, and went on without one silent host of five.
- **Fix.** A restart has those doubts too, and waits for a silent host, unless all couplers have stayed on or the description trusts the disks. [The design](../only-members-count.md#a-restart-with-no-operator) has the cost.
- **Tests.** `Unattended.ItComesBackStoppedIfTheLastHostsDiskMayHaveLostAStop`, `Unattended.ItWaitsForAHostThatMayHaveRunOnAlone`, and the rows `lone-stop-restarts` and `absent-lone-stop`.
