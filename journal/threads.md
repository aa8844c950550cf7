# Priorities, pinning and sleeping

All figures are from `build/floor`, which sends a plant's datagrams with no logic, on a 32-core virtual
machine that was busy with other work. Runs are 1 to 4 s, so the CPU figures are sound and the gaps are
only a hint.

## Real-time threads must be pinned

The first version gave every lane `SCHED_FIFO` and let the kernel place it, on the guess that priority
can only help. With 30 hosts, the bare loop took the whole machine and starved its slower lanes. `perf`
put 60% of the time in `finish_task_switch` and 19% in `_raw_spin_unlock_irqrestore`. Our reading is
that CPUs queue for each other's locks as they push and pull waiting real-time threads.

| 30 hosts | Cores used | 2 ms gaps over two periods, per million | Longest 2 ms gap, in periods |
|---|---|---|---|
| Real-time, unpinned, 3 runs | 31.4 to 31.6 | 2,000 to 3,800 | 18 to 500 |
| Real-time, each pinned to one CPU | 19.0 | 410 | 4.1 |
| Ordinary, unpinned, 2 runs | 15.7 to 16.3 | 2,400 to 2,500 | 3.9 to 17 |
| Ordinary, pinned | 11.1 | 135,000 | 34 |

| 8 hosts, unpinned | Cores used | Per million | Longest |
|---|---|---|---|
| Real-time | 6.7 | 25 | 2.0 |
| Ordinary | 6.4 | 480 | 2.9 |

So `--cpus` pins each lane to a single CPU. Without it, a host asks for real-time priority only if at
most eight hosts share its machine. Nothing between 8 and 30 was measured. Pinning without real-time
priority was the worst of all here, since a lane cannot leave a CPU that other work has taken.

## Sleeping costs more than sending

Pinned, the bare loop spent 33 µs of CPU for each datagram, and nearly all of that is not the network
stack. In a real host, the same two kernel symbols were 40% of all CPU, at 10,000 sleeps a second.

A `ppoll` timeout sets a timer and cancels it on every wait, though most waits end on a datagram with the
deadline unchanged. A `timerfd` that is set only when the deadline moves avoids that.

| 6 hosts on 8 CPUs, four alternating runs | Cores used |
|---|---|
| `ppoll` with a timeout | 3.9, 3.7, 3.7, 3.5 |
| `poll` and a `timerfd` that stays armed | 3.4, 3.4, 3.2, 3.4 |

The second was kept, and its deadline is also absolute. In six real hosts the gain was lost in the noise:
their lanes took 7.3 cores before, and 7.1 and 7.5 after.
