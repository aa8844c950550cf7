# How retained state reaches the disk

## The problem

Each copy saves about 75 KB at least once a second. With 1,200 copies saving twice a second, whole
states come to 180 MB a second, and a file for each controller to 2,400 syncs a second. That is
arithmetic, and was enough not to build either. When a whole plant runs on one machine, all of it goes
to one disk.

## Chosen: one log of changes for each host

A background thread compares each state with the last one stored, and appends the changes of all
controllers as one frame with one sync. Routine saves wait 150 to 250 ms, drawn at random so that hosts
do not fall in step. A client's write wakes the thread at once.

Measured on 6 hosts with 120 controllers of the reference load, which is the full plant's load for
each host. Each run is 8 s, on a 32-core virtual machine that was busy with other work.

| Changes are found in pieces of | Bytes written, all 6 hosts | CPU of the 6 disk threads |
|---|---|---|
| 64 bytes, the image's line | 1.69 MB/s | 0.03 cores |
| 16 bytes | 1.18 and 1.13 MB/s | 0.04 and 0.03 cores |

Sixteen costs no more CPU that shows, and saves a third of the bytes. `vplc write` took 28 to 127 ms
from start to exit. A killed host was serving again 0.10 to 0.37 s after it was started, with a log of
9 to 11 MB.

An embedded database was not tried. The decisions below need to know exactly which bytes are in doubt,
and the simulator has to run the same code on a disk that it can tear.

## A torn end also cancels "final"

A state marked final lets a controller start again unasked. The usual rule for a log is to drop a torn
end silently, since it was never confirmed. But a confirmed last frame that rotted later looks the same,
and it may have said that another run started. The older final state would then restart the controller
without that run's counts.

Writing each start twice does not help, because one bad sector takes both. So any unreadable byte
cancels every final on that host. The cost is small, as the other copy normally holds the same proof.

## After a failed write, rewrite

Linux may drop the pages of a failed sync, and report success for the next one. So the log never appends
after an error, and writes a whole new file from memory instead. The price is that recovery from a
full disk needs room for a second copy of the states.

## Memory

At first every seat's hand-off buffer, every receive buffer and heap for half of each lane's seats were
touched at start, so that no lane would take a page fault. Hosts with 112 to 128 seats were 70 to 86 MB
resident. Now only the fastest lanes touch memory ahead, and a host with 120 seats is 58 to 62 MB. Of
that, 14 MB is the program and its libraries. All 18 lanes together took 32 to 53 page faults in 8 s.

[Memory and start](memory-and-start.md) has what was saved later.
