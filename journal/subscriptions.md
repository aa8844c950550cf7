# Subscriptions, and the Modbus server

A read waits for a scan and takes 64 tags, and a host passes on 8 at once. At a period of 100 ms that is about 5,000 values a
second, where a SCADA system wants 200,000. A read also says nothing of whether the program was running.

## Getting values out of a lane

| Option | Verdict |
|---|---|
| Each scan's record goes to a ring, and a thread keeps a shadow image | Not built. It sees every scan, but costs every scan a copy, and the host another image for each controller. It would need its own proof of which scans are secure |
| Sample on a standby, which is idle | Not built. A standby holds scans that a rescue can still lose |
| A standing order in the owner, checked at each secure scan | Not built. It must be carried over each regroup and change of program, and puts a branch in the scan path |
| An ordinary read with a list of places, once in each interval | Chosen |

A read already has the hard properties: its scan is secure, and ran after it was asked for, on an owner that was current then. So the
protocol gained nothing but a gathering copy and three facts for the quality. A controller that nobody samples runs no new code.
The price is that a pulse between two samples is missed, as with an OPC UA subscription.

Samples may fill only half of a lane's queue and of an owner's, so they cannot make a write `busy`. Places less than 64 bytes apart are copied
as one, which bounds the number of copies.

## Resuming needs no cursor

The first plan had the client send its last epoch and cycle for each controller, so that a second host could hold back older values.
That is needed only if hosts share a cache between subscribers. With reads of its own, a new subscription can only see scans that ran after it
was made. Sharing would save the lanes some reads, and those are too cheap to measure (below). So there is no sharing, and a limit of 64.

## Finding the primary

Following a controller's primary means noticing that the old one is silent, which takes a timeout. Instead, the subscriber has a stream open to
every host with a seat, and each samples what it owns. After a takeover the new owner simply begins to speak. The subscriber keeps the highest
epoch and cycle. A host sends only differences, but begins each epoch with all tags, since another host may have spoken between.

Epochs alone would ignore for ever a plant that had started afresh. So a sample also counts if it was asked for after the last one arrived.

## Old samples in a socket

A host that thaws finds its sockets full of samples that were good when it froze. The time of arrival says nothing of their age, and hosts' calendars
may differ. So each sample has the time at which it was asked for, counted from when its host got the order. Added to the time at which the order was
sent, that is a lower bound on the subscriber's own clock. It is too early by the time to connect. A stream that lags by over 300 ms, or seems to come from
the future, is opened anew, which also bounds drift.

## The Modbus server

| Question | Choice | Not chosen |
|---|---|---|
| Where does it run? | On every host, subscribing only while a panel asks | One elected host: a panel cannot learn which. A floating address needs rights and one subnet |
| What decides the map? | The description's `register` and `as` | The variable's type: a deploy that widens an INT would move or overlap its neighbours |
| A value that is not good? | Exception 11, and a quality register for panels that want the cause | The last value or 0, which look good |
| Is anything writable by default? | No. Modbus does not say who is writing | |

Two hosts sample at different moments, so a panel that fails over could see a count fall. Waiting for a new sample on every request cures that, but a panel that
reads ten blocks in turn would take half a second. A panel that fails over has been silent at the new host, so only a request after a pause waits.

Writes have the mirror fault. A panel writes 5 to a frozen host, gives up, and writes 7 to another. The first host thaws and writes 5. Modbus has no id to tell by.
So a connection notes when it last found its socket empty, and drops a write that may be over a second old. `test_scada` holds both.

Neither cure was whole at first. Periods above 500 ms were not waited for, since a panel would give up. `test_whole_plant` then got cycle 9 from a host that was cut off,
0.7 s after a stream had shown cycle 11. Waiting always would take up to two periods a read, and asking the other seats fails just when one is dead. But a takeover keeps the beat,
so no later scan can exist before the next is due. Each sample now says when that is, and counts as the newest until 100 ms before. A read waits about 150 ms at the most while all is well.

A write was checked for age once, and then offered for 5 s, so a host that was frozen or cut off in between could still make it late. So could an MQTT node. No check by the sender
closes that gap, so the primary makes it. A time by the calendar would need the hosts' clocks in step, and a last cycle would cost a scan to learn. So the first offer is
always expired, and its refusal has the primary's time. That costs one more request, and no scan.

libmodbus makes the answers but does not read the requests. Its reader works out a request's length from the function code, so an unknown function would put
the connection out of step, and it waits with `select`, which a host with 1,024 descriptors cannot use.

## Figures

`bench/subscriptions.py --load 0.4`: 240 controllers on 12 hosts, at true periods, on 16 CPUs beside other work. Runs of 10 or 12 s, in pairs. The full load needs all
32 CPUs, and was not measured at true periods. This asks more of each controller: 124 tags, where the full load needs 50.

| Pair | Subscriber | Values a second | Gap at 2 / 10 / 100 ms | Trips | Lanes' µs a scan | Cores |
|---|---|---|---|---|---|---|
| 1 | None | | 2.17 / 1.21 / 1.03 | 95 | | 9.8 |
| | 124 tags each | 219,566 | 1.88 / 1.55 / 1.05 | 0 | | 10.3 |
| 2 | None | | 1.45 / 1.22 / 1.02 | 0 | 30.6 / 39.1 / 448 | 9.8 |
| | 124 tags each | 222,073 | 1.31 / 1.12 / 1.02 | 0 | 31.5 / 43.5 / 516 | 10.3 |
| 3 | None | | 1.54 / 1.15 / 1.01 | 0 | 28.7 / 41.5 / 392 | 9.8 |
| | 124 tags each, lanes not woken | 223,904 | 1.29 / 1.15 / 1.01 | 0 | 31.3 / 44.4 / 464 | 10.3 |
| 4 | None | | 1.21 / 1.21 / 1.01 | 0 | 25.6 / 38.2 / 442 | 9.8 |
| | 1 tag each | 1,810 | 1.37 / 1.14 / 1.01 | 0 | 26.9 / 36.4 / 434 | 9.9 |

Gaps show nothing. The lanes' time did rise by 3 to 18% at the full rate, and pair 2 suggested about 45 µs for each sample. The guess was the wake-up that each read
caused, so a sample now waits for the lane's next pass. That gained nothing measurable in pair 3, and is kept only because the wake-up has no use. Pair 4 has as many samples and
shows no rise. So the likely cause is the half core of formatting and parsing, which shares caches and CPUs with the lanes. That was not confirmed.

With all 600 controllers on 30 hosts at ten times their periods, only 152,000 to 154,000 of the 74,400 tags' values change in a second, and that many arrived. Six silent kills in 40 s
made no value stale and none go back. The host that merged them for an HTTP client grew from 65 to 115 MB.
