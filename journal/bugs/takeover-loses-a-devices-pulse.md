# A takeover loses a pulse on a stock device's latched input

- **Ids.** U21, A7
- **State.** Open, except for a planned handover and [an adapter with `multicast`](../overheard-inputs.md). The loss is told. The standby could read the device too, which has not been tried.
- **Found by** a model's review of the manual's limits.
- **How it showed.** Two edges were lost, and status bit 4 stayed clear.
- **Cause.** No host reads the device for a part of a takeover, and edges that no scan has taken are not replicated.
- **Fix.** A successor's first scan sets status bit 4 and raises `edges_lost` for each device with a `latch`, since it cannot tell whether a pulse came.
  To lose none, the standby would have to read at all times. Any request feeds the watchdog of some devices, which would then hold old outputs while no host can write.
- **Test.** `KnownBugDevices.APulseDuringATakeoverIsCounted`.
- **Since.** A primary that lives passes its last edges on, and the alarm comes only with no such word or after a long pause: `LateEdges.*`. See [evidence-from-devices.md](../evidence-from-devices.md) and [devices-without-a-fix.md](../devices-without-a-fix.md).
