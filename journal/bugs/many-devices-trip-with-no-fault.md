# Hundreds of stock devices trip with no fault

- **Ids.** J29
- **State.** Open.
- **Found by** a model's review of the journal.
- **How it showed.** With 300 devices at 10 ms, one run in eight had trips.
- **Cause.** For adapters, a stall set off [storms of connections and of ARP](../stock-plant.md), which are mended. Plants of thousands still trip when their machine stalls. For Modbus it is not traced. A device thread once stood still for 100 ms, on a shared machine.
- **Fix.** None yet.
- **Test.** None: nobody can reproduce it at will. It has shown only at full size, on a machine whose CPUs stalled.
