# A request that is held up lands after the next primary's

- **Ids.** J5, U8, A6
- **State.** Open. [No fix is possible](../devices-without-a-fix.md) for a death or a cut, and a planned handover waits for the last answer. A primary that lives, and moves because a device is silent, could stay instead. That has not been tried.
- **Found by** a model's review of the journal.
- **How it showed.** A device got scan 14 after scan 19.
- **Cause.** A stock device obeys any writer. The kernel's filter acts before a packet is queued, so nothing bounds its time in the host's queue, the card, a switch or the device.
- **Fix.** The host's own queue [no longer causes a handover](old-output-waits-in-the-hosts-queue.md). For the rest, take two histories in which the primary dies just after a request. In one that is lost, and in the other a switch keeps it for longer than any chosen wait.
  The successor and the device see the same in both until it lands. The successor must write in the first, so it does in the second. A Modbus write has no condition or number, and no client can close another's connection, so the device then obeys.
- **Test.** `KnownBugDevices.ARequestThatIsHeldUpTakesNoOutputBack`, and `Lease.AWriteThatIsHeldInADrainTakesNoOutputBack`.
- **Second reader.** A second model found that the proof holds for a death, and not for a primary that lives.
