# PROFINET

## The trial

The question was whether a second host can carry on a plain PROFINET connection, with no System Redundancy, so that the device notices nothing. **It can.**

The device was the sample of p-net 0.2.0 (rt-labs, GPL), in a network namespace behind a bridge. A throwaway controller in Python found it by DCP, gave it an address, connected, wrote a parameter, and exchanged data with its echo module every 8 ms, in real-time class 2 with the advanced start-up. That took 2 to 5 ms.
After 60 frames it fell silent on one port of the bridge and went on from another, with the same frame id. The controller's MAC address was one of its own, which neither port had.

| From the second port | Hold factor | Frames missing | Runs | Result |
|---|---|---|---|---|
| The same MAC address, and the counter by the time | 3 | 0, 1 and 2 | 3 each | Kept |
| The same | 3 | 3 | 3 | The device ended the connection |
| The same | 6 | 4 | 3 | Kept |
| The same | 6 | 6 | 3 | Ended |
| Another MAC address | 3 | 0 | 1 | Ended |
| A counter 8 cycles back | 3 | 0 | 1 | Ended |
| A counter 40 cycles back | 3 | 0 | 1 | **Kept** |
| A counter 100 cycles ahead | 3 | 0 | 1 | Kept |

Where it was kept, the echo of the first new frame reached the second port 6.9 to 7.5 ms later. So the bridge learns the address from that frame, and the pause is only the takeover's own.

- **What limits it** is the hold time. A pause of three cycles passed at the usual factor of 3, with no margin, and four did not.
- **The device refuses only counters of the last 128 ms,** since it takes any step forward of up to 61,440 in 65,536. So the counter fences no primary that was frozen for longer. The lease and its filter for late frames must do that, as for Modbus.
- A successor needs the MAC address, both frame ids, the counter's origin, and for alarms their references and sequence numbers. Cyclic data needs no IP address.

An earlier trial had timed out at the end of the parameters. p-net ends a connection if no port has a speed that it knows, and a virtual cable reports 10 Gbit/s. Its Linux port was changed to report 100 Mbit/s, and its sample to update the echo every millisecond. The stack itself was unchanged.
The first guess after that was that all takeovers failed, since the sample's echo came only every 100 ms.
