# Stalls that we blamed on the hypervisor

## The problem

At commit 86f9030 the full plant held in one run of three. In traced runs, most trips came when many CPUs
stopped at once for about 2 ms, "every 2 to 4 s at times". We put that down to the machine's other tenants, and
spent our effort on riding it out. **It was the guest's own kernel.**

## How we knew

A trace of every lane's passes, in a 30 s run with 14,813 trips, had seven such stalls. They began at 0.931, 2.979,
5.027, 23.459, 25.507, 27.555 and 29.603 s: all on a grid of 2.048 s, to within a millisecond. The machine reported 80 ms
of stolen time, and the stalls added up to over 400 ms. So something punctual was doing it, and the hypervisor did not know.

| Guess | Test | Result |
|---|---|---|
| Free page reporting, which runs 2 s after memory is freed | Logged each report beside the stalls | Reports of 6 to 48 MB, with no stall near them |
| Changeovers, since two runs stalled at the same offsets | Listed them | They are 2.14 s apart |
| Another task, or a call from another CPU | Traced context switches, work items and cross-calls | None in the stalls |
| The timer wheel, whose slots for 16 to 131 s are 2.048 s wide at 250 Hz | Traced timers | Each stall was 1,500 to 2,600 TIME_WAIT timers, on up to 24 CPUs |

A closed TCP connection keeps a timer for 60 s, on the CPU that closed it. Timers run in a soft interrupt, ahead
of any thread. The machine had 70,865 of them, from test suites and commands that had run in the minute before.
So a drill that followed other work failed, and the same drill a minute later held.

Our own API left one for every call, on the host. On a server whose lanes share CPUs with the network's interrupts, a busy
client could have tripped couplers that way.

## What else the same tracing found

| Cause | Stall | What we did |
|---|---|---|
| `vmstat_update` hands back the pages that were freed on a CPU. After a compile, a CPU had up to 43,000 | 0.3 to 2 ms, every 2 s, for the first 20 s or so. In one 60 s run, most unprovoked claims fell on that beat | `vplc up` and `vplc drill` read `/proc/sys/vm/stat_refresh` 48 times first. In 20 s, 94 such stalls fell to 8, none of them on a fast lane's CPU |
| A killed host's last thread frees its memory, at real-time priority, on a CPU where another host spins | We saw one wave of 26 claims at a restart, and did not time it | Its threads are moved away first |
| Other work items: page reporting, and connection tracking's collector | Up to 10 ms, on one CPU, about once a minute | Nothing. A takeover hides one CPU |
| The machine's CPU quota, once a profiler ran beside the plant | 1 to 7 ms on 3 to 11 CPUs, all ending at the same point of a 100 ms cycle | Nothing more: [two CPUs are left idle](overload.md) |

## Options for the timers

| Option | Outcome |
|---|---|
| Set `net.ipv4.tcp_max_tw_buckets` to 0 | Works, and we used it while looking for the other causes. It changes TCP for the whole machine, so it is not ours to set |
| Keep API connections alive | Not built. It would need idle connections to be capped and timed, and `vplc read` would still close its one |
| Let the client close first, and then reset | Chosen. Neither end keeps a timer. The reset is sent only once every byte is acknowledged |

Other programs can still leave timers, so `vplc up`, `vplc drill` and `vplc doctor` say when there are over 3,000.

## What it did not cure

With these causes gone, single runs of 8 to 60 s often held, and fault-free runs of 200 s had 35 to 100 degraded scans per million. All nine runs of 120 s with 20 kills still
tripped, which is worse than the one set before. Other stalls of many CPUs remain, with [no cause in the guest's traces](overload.md#when-most-cpus-stall-together).

We later had every lane and field thread record its own stalls, so that an ordinary drill groups its misses into episodes. In a run of 120 s with 41 trips, all
were one episode. All 30 fast lanes and six field threads stopped at the same instant, for 0.6 to 2.8 ms, and again exactly 100 ms later. Bare spinning threads, with no
plant running, saw the same pattern. We took it for a neighbour's CPU quota, whose cycle is 100 ms. [The lead](lead.md) hides the shorter of these stalls.

Then two consecutive runs had their one stall at 58.7 and 53.3 s. A run takes 125 s, so we predicted 48 s for the third, and it came at 48.2. **The machine is paused every 120 s.**
Spinning threads of another process saw it at the predicted second too, on all of their 20 CPUs, and the kernel counted it as stolen time. No run of two minutes can avoid it.

## What to learn from it

Stolen time was in front of us in every run, and we never compared it with the stalls that we charged to it. Several
of our [earlier trials](overload.md) were judged under this noise, and at least one verdict was wrong.
