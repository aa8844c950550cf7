# A deploy that adds a controller can stall a device thread or a lane

- **Ids.** H34
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A deploy that adds a controller can stall a device thread for 18 ms, or a lane in page faults.
- **What is known.** The first use of an interface takes a kernel lock on the device thread. A lane that gets seats while it runs touches no memory in advance (journal/late-claims.md). See [stock-plant.md](../stock-plant.md).
- **Test.** None. The stall is the kernel's, and as short as those of a shared test machine, so no test on real time can tell the two apart.
