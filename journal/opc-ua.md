# OPC UA as a client of the API

Debian 12 has no OPC UA stack in C or C++, and a home-made secure channel does not belong on a control host. So `vplc-opcua` is a process of its own, on node-opcua.
It is pinned at 2.158.0, which loads on Debian's Node 18 where 2.182.2 does not. The lock file also holds `@peculiar/x509` back, since 1.14.3 declares Node 20.

## What the API lacked

| Need | Chosen | Rejected |
|---|---|---|
| The list of exposed tags | `GET /v1/exposed`, asked each second and before each Write | Reading `plant.toml`, which need not be what is deployed |
| The type behind `Mode` | `elementary` in the stream, only where it differs | Guessing from the value |
| Knowing that the values have reached a scan | `scans=1` | Reading through the API for each Read. A host passes on only eight reads at once |

## No value goes back

Reads come from the stream, which is up to a sample behind. Without more, 13 of the test's checks that read just after a confirmed write got the old value.
So a write's scan is put in arrears, and reads wait for it. A login does the same with the present scans, which a short second stream gives for all controllers in one call.

The first version made the login itself wait, and forgot arrears when a controller turned stale. Rereading showed two faults. A slow controller would hold up every login, and one that came back
from stale could show a sample from before the write. Now only the reads and items of that controller wait.

## Writes

An id is fetched for each value, and all attempts carry it. With that header taken out, the test that loses answers counts one write 4 times and another 118 times.
An unknown outcome is `BadTimeout`, which a client must handle anyway for its own timeouts. `Uncertain` was rejected, since a client that only asks whether a status is Bad would take it for success.

A frozen instance finds old requests in its sockets. The request's own timestamp would need the client's clock to be right. So a request counts from the last moment at which the process is known to have run.
The test needs both that and the check of the connection: each alone lets one of its two abandoned writes through.

The values of one request do not enter one scan, since `PUT .../tags` belongs to the exchange between hosts. Making it public would be the next step.

## Speed

`bench/opcua.py`, with 10,000 items that all change in each 100 ms, so 100,000 changes a second are due. The machine had 32 CPUs and was heavily shared, so these single runs show only large effects.

| Change | Changes a second | Median age | Load average |
|---|---|---|---|
| The library's timer for each item | 14,400 | 1,374 ms | 230 to 300 |
| The library's events, by a sampling interval of 0 | 8,200 | 1,732 ms | 230 |
| `items.js`, which puts a change straight into the item's queue | 19,600 | 515 ms | 190 |
| 10,000 changes in a Publish answer, where the library allows 1,000 | 34,300 | 469 ms | 290 |
| A tag keeps plain fields, and no DataValue. Also ten clients in place of five | 98,100 | 94 ms | 120 |
| The same, in six later runs, in which it got 0.67 to 0.86 cores | 47,700 to 62,300 | 255 to 479 ms | 50 to 130 |
| The same, in nine more, in which it got 0.41 to 0.73 cores | 26,500 to 46,500 | 330 to 1,381 ms | 190 to 230 |

The guess that the library's timers were the cost was wrong: its events were slower still, since each copies the value several times.
A young generation of 64 MB took the collector from 14% to 6% of the profile, for about 100 MB more. Its gain was within the noise (91,400 and 54,000 against 47,700 and 48,200), so it was not set then.
What remains is spread over parsing, the collector and the library's queues and encoder, on one thread.

One of those last runs had 3,400 values that failed the check. The benchmark did not yet count a status that is not Good apart from a wrong value, so the cause is not known. Controllers
that turned stale on the starved machine would explain it. The three runs since the counts were parted had none of either.

With all 10,000 items in one subscription, two runs of three had exactly 10,000 such values. The library counts a subscription's items for each new one, and a stall of over 3 s turns every tag stale.
With `keepCount`, three runs had none, and 90,000 items could be subscribed to, where logins had timed out before.

Adding 4,000 tags to one folder took 6.1 s, and 90,000 did not end in two minutes. The library makes each child a property of its parent, and walks all children to do so.
With `isFrugal` these take 0.4 s and 12 s.

### By CPU time

`perf` on Node 20, with 96,200 changes a second on 1.14 cores, showed two large parts. The collector had about 25%, most of it on its own threads, which a profile of JavaScript leaves out.
The encoder had 20%, since the library encodes each answer's changes four times: a size and a write for the message, and both again for the extension object within it.

`publishing.js` now encodes them once, and makes no `Date` for each change. Plain values are compared directly. These four ran at the same time, at a load of 170:

| Version | Changes a second | CPU for a change | Memory |
|---|---|---|---|
| Before | 44,500 | 16.2 µs | 340 MB |
| With those three | 58,200 | 12.0 µs | 327 MB |
| And a young generation of 32 MB | 59,500 | 11.3 µs | 378 MB |
| **And one of 64 MB** | 65,600 | 9.6 µs | 441 MB |

Three more pairs of the first and the last, at loads of 100 to 330, gave 15.0 and 9.7 µs, 14.6 and 12.9 µs, and 11.9 and 8.7 µs. None got a whole core, so none delivered all: the best rose from 71,200 to 89,300.
With only 30,000 changes due, one such run showed little gain: 0.45, 0.50, 0.46 and 0.40 cores. Parsing the stream's JSON now takes 13%.

## Faults of the library that are worked around

- It polls the folders of certificates. One that was moved from `rejected` at once stayed rejected. `trust.js` reads the folders at each check.
- For an item with an index range, it drops a change of the status alone, so a stopped controller would stay Good.
- It offers logins by certificate, and has a channel with no security for discovery. `isUserAuthorized` refuses both.
- A full queue throws for any status but Good. A slow subscriber missed the stop of its controller, and stayed Good. `items.js` sets the overflow bit itself.
- Its deadband drops a change to NaN. So `items.js` now does all filtering by one rule, in place of the earlier exceptions.
- After a transfer or a reconnection it queues a disabled item's old value, which is sent as the first when the item is enabled.
- Sessions outlive their connections until they time out, so 100 crashes of one client locked all others out. The longest unused of those now gives way.
- An exception in a request's handler would end the process. It now gives `BadInternalError`. None of about 30 unusual requests caused one.

## What a review tried

On real processes, once each: 60 logins at once all succeeded in 8 s, and so did five while every stream of every host was taken. Logins now share one second stream at a time, where each opened its own.
In six cuts of a host from the others, each write was Good, after 5.2 s where the instance used that host. Tags were then Bad for a moment, and no value went back.

Three runs of 10 s each, alternated at a load average of 80 to 110, delivered 61,700 to 75,900 changes a second before these mends and 67,500 to 80,800 after, on 0.66 to 0.77 cores. None had a wrong value or a Bad one.
So 100,000 need about a whole core. The 3,400 above did not recur. It is a multiple of 50, which is one client's share of a controller, as stale controllers would give.

`writable` is still checked when a Write comes, and not by the primary. That is left so: the token decides what its holder may write, and could make the same write through the API.

## The 3,400 values

At that time the benchmark had one count for four things: a value at the wrong node, one that went back, a status that was not Good, and an item with no value by the end.
25 runs of 0.7.0 on three shared CPUs, at load averages of 39 to 200, kept each apart. **None had a value at a wrong node, or one that went back.**

| What came | When |
|---|---|
| 100, 700 and 4,650 of `BadNoCommunication` | With no fault, in starved runs. The last was for 14 controllers |
| 1,850, 3,600 and 9,000 of the same | One or two hosts were frozen for 2.5 s. The 3,600 were for about as many controllers as one host has |
| 1,000 items with no value | With no fault. That is one client's share. In later runs, clients logged in up to 15 s after the measurement had ended, and then got all their values |

So the 3,400 fit controllers that were rightly stale, in multiples of one client's 50 tags of a controller. The old output is gone, so that is the likely cause and no proof.
Some of those statuses first showed as plain `Bad`, which is asyncua's name for any code with the overflow bits. The benchmark now names each status, counts missing items apart, and waits for late clients.

## Tests

asyncua is not in Debian 12. `scripts/install-opcua-tests` gets it through micromamba if that is there, and else through pip. Only the first way has been run, also by four callers at once in a fresh clone.
