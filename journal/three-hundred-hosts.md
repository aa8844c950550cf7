# 300 hosts with default settings

The plant has 6,000 controllers at stretch 100, so periods of 200 ms and 1 s. Four targets were missed by 0.7.0: its start, a rack's death and return, a calm host's CPU, and a deploy of one program.
The machines were virtual ones, whose speed differs by up to a factor of two. Where it says *stolen*, the hypervisor took that share of their CPU time.

## On one machine

### Lanes that pin themselves

[An earlier entry](one-machines-hosts.md#the-cpus) found that the plant holds with `--cpus`, since only pinned lanes get real-time priority among so many hosts. An option is no fix.
So more than 32 slow hosts on a machine now take its CPUs in turn, by their order in the description. Only lanes are pinned, and only if the kernel grants the priority, since [a pinned lane without it](threads.md) is the worst of all.
Plants with a period under 20 ms are left as they were. That was not measured again.

### What else grew with the plant

| Cause | Evidence | Change |
|---|---|---|
| Healing asked some 40 neighbours every 3 s, and all of them again whenever one called for the first time | A calm host's API took 2.5 ms a second, against 0.9 in 0.7.0 | It asks back only the caller, and waits a quarter of a second for each neighbour, up to 10 s. Alone that left a first start's 296 connections a host as they were, so it was a wrong guess at their cause |
| A neighbour that was too busy to answer counted as dead, so a host unpacked the whole plant and asked some 60 others for their status | The API took 14% of a start's CPU, and the history had up to 291 `lost` events of controllers that had yet to run | In a plant of over 32 hosts that survey waits for up to 30 s after a host's own start. A real loss in that time gets its event later. The status is not affected |

### Every run

These are of `bench/scale.py 300`, on 32 cores and one disk. A machine's first start is slower, since the hypervisor has yet to give it its memory.

| Machine | Build | Starts: s, GB, trips, `lost` events | Rack back, s, and trips from its death on | Calm, ms a second |
|---|---|---|---|---|
| A | 0.7.0 | 16.7, 28.1, **74,** 0 | 5.1, **73** | 30 |
| A | Pinned | 21.1, **32.3,** 0, 96; 14.4, 29.5, 0, 12; with a profiler 22.3, **32.8,** 0, 77 | 12.1, 0 | 27 to 32 |
| B, 56% stolen | And the quieter healing | **Not over in 70 s** | | |
| C | The same | 29.1, **34.5,** 0, 291; 18.8, 28.8, 0, 37; 15.3, 27.6, 0, 0 | 8.2, 0 | 27 to 29 |
| D, stolen share not recorded | **Kept:** and the later survey | **5,405 protected after 50 s,** when it was ended. Not traced | | |
| E | Kept | 19.4, 28.1, 0, 0; 12.2, 27.7, 0, 0; 13.3, 27.5, 0, 0 | 9.1, 0 | 24 |

So the later survey ended the false `lost` events, and took about 5 GB from a machine's first start. A start still needs about 300 to 470 CPU-seconds, which 32 cores cannot do in under 10 s.

## A calm host

In 0.7.0 a host's two lanes woke 256 times a second for 47 scans of their own, and each wake-up cost 50 µs or more with cold caches. A count of datagrams showed why.
Of 470 a second, 240 were the tests by which each copy finds out whether it reaches the couplers, and each standby made its test at a moment of its own.

| Build | Lanes' wake-ups a second | A host's ms a second | 0.7.0 just before it | Ratio |
|---|---|---|---|---|
| Commit ff768755, on a busy machine | 281 | 47.1 | | |
| A standby tests when a record has woken it anyway | 134 | 37.3, 33.9 | | |
| And only once in four periods, and a content primary looks around once a period, on a quiet machine | 113 | 24.9 | 33.5 | 0.74 |
| **Kept:** a lane's copies all test at one moment, twice a second, with the same primaries and the quieter healing. On a busy machine | 116 | 28.1 | 34.0 | 0.82 |

The third row is [a patch](reach-with-records.patch). It lost because a standby that is cut from its couplers was then noticed only after a period, and `Reach.ALongPeriodDoesNotHideAStandbyThatIsCutOff` rightly failed.

**The target of 0.6 is missed.** These stand in the way, as shares of a profile of the second row:

| Share | Work | What it would take |
|---|---|---|
| 16% | Going to sleep, waking, and waking others | Answers that come in a burst wake a lane one by one. A slow lane could let them gather for a millisecond |
| 14% | A save copies a whole state of 93 KB, and the store compares it with the last, 90 times a second | Passing on only the lines that changed. One line missed is a wrong value on disk, so it needs a checksum too |
| 5% | Publishing a seat's status after each pass that touched it | |
| 5% | The programs | Nothing. That is the limit, about 2 ms a second |

## A deploy of one program among 20,000

The command's main thread, in ms of CPU time on a busy machine, by one profile of each build.

| Step | Before | After | Change |
|---|---|---|---|
| Whether a host would be overloaded, twice | 890 | 140 | It forecast the load with each host gone, and used only the usual one. The old plant's is needed only if the new one overloads a host |
| The folder's base | 490 | 180 | Once and not twice, and once for all controllers with the same files |
| Planning the change | 720 | 470 | No trial of a new period for a controller whose settings stay |
| Seats | 270 | 90 | A map of the hosts, in place of a search for each seat |
| Shipping code | 260 | 130 | Other threads work out which controllers share it |
| Fields' keys, and a second load for a warning | 250 | Under 30 | Other threads, and only if the description or its rules change |
| All | 4,750 | 3,080 | |

On a quiet machine three deploys in a row then took 3.2, 3.0 and 2.9 s. The first after a host's start took 4.4 s. **The target of 2 s is missed.**
Of 3.1 s, 0.6 are the watch for fresh faults, 0.9 go to loading the plant twice and the revision once and to asking the hosts, 0.45 to the plan, and 0.4 to storing. The other 0.75 s are a dozen passes of under 150 ms.
So no single step stands in the way. Only a deploy that never loads the controllers whose files are unchanged would meet it.

In the running plant of 300 hosts such a deploy took 4.7 and 4.9 s, and 12.7 s as the first. Every host still stores the whole revision, which took each 0.2 s of CPU and 2 MB of disk.

## On several machines

**The question:** do 300 hosts on several machines lose and regain a rack with no trip? One machine's loopback loses nothing and has no queue, so it cannot tell.

**No. On a network that is nearly full, the plant falls into an overload that feeds itself.** The network was a software tunnel with an MTU of 1,500 and no multicast, and the API had TLS.
One machine's tunnel delivered about 30,000 packets a second. A calm host needs about 400 each way.

| Machines for hosts, and for fields | Build | Stolen | The start | Then a rack dead for 10 s |
|---|---|---|---|---|
| 12 of 8 cores, 5 of 4 | Pinned, and the quieter healing | 4 to 58% | Not over in 65 s under a drill, nor in 32 s by hand | |
| The same | 0.7.0 | | Not over in 57 s | |
| 12 and 5 others | With the window | 4 to 7% | Not over in 47 s | |
| 30 of 4 cores, 10 of 4 | 0.7.0 | | Not over in 69 s, with 42 protected and **22,736 trips** | |
| The same | With the window | 0 to 42% | 5,583 protected after 47 s and 5,998 after 92 s, with 2,194 trips in the first 47 | **37,674 trips** in 75 s, and no end in sight |

Those counts are the history's events, each of a controller. On twelve machines one host of each could not start, since another program had its port. We noticed that only later, and it keeps a fifth of the controllers from their first start.
The status there still showed nearly all other hosts as down, which the missing ones do not explain.

### What feeds it

A machine's packets were counted by their first message, for one second.

| Sent by a machine, a second | Surveys and reports | Frames and probes | Records and acknowledgements | TCP |
|---|---|---|---|---|
| 25 hosts in the start | 45,000 | 7,700 | 1,000 | 1,800 |
| The same with the window | 6,900 | 9,500 | 9,900 | 4,000 |
| 10 hosts with the window, 90 s after the rack's death | 3,400 | 4,700 | 5,600 | 4,000 |

- **In a start it is surveys.** Two fifths were lost. A seat that misses an answer asks again, and asks at once when it hears a seat that it had missed. A primary with no standby asks ten times a second, and takes no answer to an earlier round.
- **After a rack's death it is everything.** The machines were 80 to 95% busy. Takeovers cause fills, fills delay records, and that causes takeovers. Each trip is an event that goes to all 300 hosts, and connections that time out are made again with a new handshake.

### The window

[The patch](survey-window.patch) lets a lane have 128 surveys with no answer, as TCP does with bytes. Those to a host that has not answered for 3 s do not count, so a dead host holds up nothing.
It cut the surveys to a seventh, and with it the plant started where 0.7.0 did not. That is one run of each, and the builds differ in more than the window.

**It was rejected.** It does not end the storm after a rack's death, it makes the last starts slow, and it delays a small plant's start after a short cut.

That last showed as `FirstScan.NorIsOneThatWasCutOffAsItPairedItsStandby`. We guessed that one controller could hardly fill the window, and so that the patch had only uncovered a fault of the start. That was wrong.
A primary that is cut off before its first scan warns the other seats once a period, by a survey. At 2 ms it sent 536 in a cut of half a second. The window counted them, since those hosts had answered lately, but did not hold them back.
It then stayed shut for seconds after the cut, for the very surveys that find a standby. So one controller's lost surveys would also keep all others of its lane from finding theirs.

| Build | Starts that were cut at one of 18 records | Not protected 3 s after the cut | Started from an old disk |
|---|--:|--:|--:|
| With the window | 720 | 24 | Not tried |
| Without | 3,600 | 0 | 0 |

All 24 were protected within 20 s more. `Recovery.ADeathJustAfterASlowSpellTripsNothing` had failed with the patch too, with seed 5. On a later build it passes with the patch, and that failure was not traced.

To try next: give the simulator a machine's limit of packets, so that this shows without a cluster. Then let a window count only what it can hold back, put fills under it, and let the history send a storm's trips as counts.

## For the release

**The question:** on 32 cores that nothing else uses, do the start, a rack's death, a calm host and a deploy meet their targets in three runs each, and where does a deploy's time go then? A shared machine doubles these times, so it cannot tell.

### Start, rack and calm

Release 0.7.0 and commit 2611ca1e took turns on one machine, which lost under 1% of its CPU time. The calm figures are of two spells of 3 s, from 9 s after the start.

| Build | Start: s, GB, trips | Calm, ms a second | Rack back, s, and trips from its death on | The largest host, MB |
|---|---|---|---|---|
| 0.7.0 | **Not over in 50 s,** as the machine's first | | | |
| New | 16.2, 28.6, 0 | 27.0, 25.7 | 11.0, 0 | 173 |
| 0.7.0 | 14.5, 27.2, **29** | 33.3, 46.3 | Not run | 138 |
| New | 14.4, 27.3, 0 | 25.7, 24.3 | 11.3, 0 | 168 |
| 0.7.0 | 12.5, 26.5, **2** | 33.7, 33.3 | Not run | 159 |
| New | 13.8, 27.4, 0 | 24.3, 26.0 | 12.5, 0 | [**280**](bugs/one-host-of-300-passes-256-mb.md) |

On another machine the hypervisor took 34 to 58% of the CPU time in the second of two starts, and **neither was over in 70 s.** They had 975 and 47 controllers protected. So a start that has only half of those cores does not take twice as long, but stalls.

### A calm host

Saves were the largest part outside the kernel, with 14%. A lane now copies only the stretches of 1 KB that differ from its last save, and the store compares only those with the log. That needs no checksum, since it goes by comparing and not by marks.
These are ms a second for each of 30 hosts on a busy machine, from one run each.

| Build | Lanes | Store | API and other threads | All | Ratio |
|---|---|---|---|---|---|
| 0.7.0 | 24.3 | 3.0 | 3.7 | 31.1 | |
| Before | 17.5 | 3.0 | 4.9 | 25.3 | 0.82 |
| After | 17.2 | 1.9 | 5.2 | 24.4 | 0.78 |

**The target of 0.6 is still missed,** by 5.7 ms. In the profile before the change, 14% was lanes going to sleep and waking 130 times a second, 12% sending, 12% the talk of healing, history and tokens, 7% the lanes' half of a save, and 7% publishing the seats' status.
Halving all five would only just do. The first two need a slow lane to let datagrams gather, which changes when it answers, so that was not tried.

### A deploy

It had become slower, and took 5.8 to 5.9 s on a machine where it now takes 3.6 to 4.4. Three new steps searched all 20,000 controllers for each one, which was 46% of the main thread's time. A search now begins where the last one ended, and a controller whose settings stay gets no trial.
On the quiet machine four deploys took 3.12, 2.95, 3.05 and 3.25 s, so that only won back what had been lost. **The target of 2 s is still missed.** This is one deploy of 3.76 s on the slower machine.

| ms | Step |
|---|---|
| 200 | Reading the description |
| 470 | Decoding the newest revision, and its plant |
| 450 | Asking the hosts, and comparing with them |
| 560 | Planning |
| 730 | Review, shipping code, more questions to the hosts, and seats |
| 520 | Noting the folder's base, and storing the revision |
| 290 | Rolling out |
| 540 | The rest of the watch for fresh faults |

No pass takes over 250 ms. Running those that are independent side by side would save about 450 ms, by this table, and still miss. It needs a revision that is decoded, planned and stored only where it differs.
