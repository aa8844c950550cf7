# An axis on a stock device hears of no reboot

- **Ids.** motion 35
- **State.** Fixed, in that it was no bug. The product has not changed.
- **Found by** a model that fixed [an axis that was not told of another source](axis-is-not-told-of-another-source.md), by reading.
- **What was feared.** The host knows the life of a coupler, but not that of a stock device.
- **Why it does not happen.** A device that reboots closes its connection or takes none, and either is a trip. A trip leaves it silent for at least one scan, which a coupler's short reboot does not. In that scan the program waits, or the axis sees `IoStatus` or a substitute, since `vplc check` refuses any other wiring. Each of those ends `Homed`.
- **Test.** `AxisOnAStockDevice.IsNoLongerHomedAfterTheShortestTrip`, with and without a takeover. It passed as it was written.
