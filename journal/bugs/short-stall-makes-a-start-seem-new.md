# A stall of under 0.1 s in the MQTT node or `vplc-opcua` lets a start undo a later stop

- **Ids.** order 1, wires 4
- **State.** Fixed.
- **Found by** two model testers of the connectors, on real processes.
- **How it showed.** Either was paused for 60 ms while a start reached it, and another client's stop was confirmed. The start was made after it in 4 of 25 tries by MQTT, and in all 25 by OPC UA.
- **Cause.** [The first fix](stall-makes-a-start-seem-new.md) took only a longer pause for a stall. Otherwise a start was dated by when it was read.
- **Fix.** A start counts as having come when nothing last waited to be read. The node notes that each time that it polls its socket. If only one segment has come since, it takes the kernel's date of that, so a stall refuses no start that came after the stop. The kernel's date will not do for several, since it merges them and keeps the latest.
  `vplc-opcua` can get no such date, so it looks every 5 ms. It dates a request up to 10 ms after its last look, which the host's own doubt of 20 ms covers.
- **Cost.** A start that follows another client's stop is refused if both fall within one stall of `vplc-opcua`, or of a node that gets other messages too. `vplc-opcua` wakes 200 times a second.
- **Tests.** `ArrivalsTest.*` and `opcua/test/deadline.js`.
