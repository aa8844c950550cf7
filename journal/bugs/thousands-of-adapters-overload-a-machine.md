# Thousands of adapters on one machine can fall into an overload that lasts

- **State.** Open.
- **Found by** drills of 3,000 and 9,000 adapters on 32 shared CPUs.
- **How it showed.** Tens of thousands of adapters tripped. Twice a controller was lost, and once the checker found old outputs that had not gone safe. [The runs](../stock-plant.md#where-the-trips-come-from) had three witnesses, which the release has not.
- **Cause.** Not traced. A kill or a stall brings takeovers, trips and new connections, for which a full machine has no room. The finding of old outputs was not kept, so it is not known whether a host or the stalled simulator was at fault.
- **Fix.** [The storm of connections is ended](../stock-storm.md), and quiet machines now hold. [One way to old outputs on loopback](rest-of-a-batch-leaves-late.md) has been closed.
- **What is left.** With both fixes, 9,000 adapters had 39,426 trips on a machine that stood still 220 times, and the verdict was "broken" with no wrong output. So was that of 0.8.0 with 3,000 on a disturbed machine. Neither report was kept. Next, stall a drill's CPUs on purpose, and read its `violations`.
- **Test.** None: it has shown only at full size, on a machine whose CPUs stalled.
