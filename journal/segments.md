# Segments

## The problem

The reference plant has 1.9 million coupler-cycles a second. With a datagram each way for each, that is
3.8 million datagrams. A loopback datagram costs about 4 µs to send, so sending alone would take 15
cores, before any logic, checking or receiving.

## Options

| Option | Datagrams a second | |
|---|---|---|
| One coupler to a datagram | 3.8 million | Kept, as a segment of one |
| Up to 16 couplers of one controller behind one address | About 0.35 million | Chosen. EtherCAT and frame-packed PROFINET do the same in a cabinet |
| All of a host's couplers in one datagram | Fewer still | No device does it, and it would tie controllers' phases and failures together |

Each coupler in a segment keeps its own life, promises, watchdog and safe values, so the protocol does
not know whether it is packed. `docs/performance.md` gives the load that holds either way.

## What we changed on the way

The first answer carried each coupler's promised and committed epoch and last scan. For 16 couplers of
64 bytes that can pass the MTU. Now an answer carries only the segment's highest of each, which is all
that a running owner needs. Each coupler's own go in a separate vote, which only a claim asks for.

The segment, not the coupler, has the clock that frames echo. One stamp a segment keeps about 50 bytes
out of every record.
