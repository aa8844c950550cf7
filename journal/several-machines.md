# A drill on several machines

Checking the promises on 30 machines took about 370 lines of scripts. Recorders had to be stopped in the right order, faults had to be noted by hand and given
to `vplc verify`, 120 of them for one power cut, and a separate probe aligned the clocks and timed the network. [Three of those runs](audit.md) went wrong by the scripts alone.

## Who decides

| Option | Verdict |
|---|---|
| One machine commands the others | Not built. It needs a channel that runs faults on request, and that channel must outlast the cuts and power losses under test |
| Each machine decides from the plant's status, as the drill on one machine does | Not built. Two machines see different statuses, and 37 would poll every host |
| **Each works out the whole schedule from the seed, and plays its share** | Chosen |

So nothing waits for the plant. A kill cannot be aimed at a host that counts, and `both`, which aims by the status, is refused. In return a machine that
lost power needs no word from anyone: the same command finds its log, and goes on. Only resuming needs one actor, the desk.

## The clock

A stall of 120 ms on one machine must overlap a kill on another, and a pause must be matched with a miss of 80 ms. Calendars cannot be trusted for that.
The probes' answers carry the first field's time, and each machine keeps the estimate with the shortest round trip, which ages by one part in 10,000.
A field's log has ten readings a second of both clocks, so drift costs nothing. Gaps are still measured on one field's clock alone.

## Probing

The earlier runs' pauses were mostly of one machine's link, and the tunnel shares the hosts' cores, so probes must be few.

| Option | Probes from one of 37 machines, each second | Verdict |
|---|---|---|
| A stream to every other, one each 4 ms | 9,000 | Several times a host's own traffic at stretch 20 |
| A stream to one partner | 250 | A silence does not say which end paused |
| **One each 4 ms, to each of the others in turn** | 250 | Chosen. If nobody answers, it is this machine's link |

A pause between just two machines is sampled only every 144 ms, so a short one can be missed, and its misses stay unexplained. A machine that has stalled or
is down does not answer either. Its own log says so, and `vplc verify` then does not blame the network.

The label says that a pause coincided with a miss, on machines that the controller could have used. It does not prove cause, and changes no verdict.

## The end

Stopping recorders in order served to keep every scan that a coupler had applied. Now all record for 0.6 s past the end, and `vplc verify` drops the
couplers' events after 0.25 s. The hosts are killed later still, so no recording shows the plant's death.

## What the folders hold

A recording had the description only after a deploy. Now every recording keeps the files as a revision, which `vplc verify` could already read. The event files are unchanged.

The trace could have gained a row for each sample. That would double it, and a script that takes every other event for `safe` would go wrong in silence.
Three more columns on each applied frame give the same for every sample that was used. The inputs come from the coupler's record, not from a host's.

## A rehearsal

34 network namespaces on one busy machine ran 30 hosts, three fields and a desk, with 165 controllers of 50 ms to 2.5 s. In 150 s they had 14 random faults and a power cut.
The verdict was `held`, with all 286,198 scans checked in 3 s. Another run, of six hosts, followed a deploy through etcd. A bridge has no pauses of its own, so
only the test that unplugs a field has shown a miss put down to the network.
