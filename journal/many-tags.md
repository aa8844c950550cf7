# A plant's worth of tags

## The problem

SCADA at a plant of 600 controllers follows about 200,000 tags. A subscription and the exposed tags ended at 100,000, with 2 MB of names, and each name had to be listed. A Python client had also seen writes take 1.6 s at the 99th percentile with no fault, and 516 ms as a median at a kill.

## The measure

`bench/plant_clients.py` runs 500 controllers at 100 ms with 400 tags each. A tenth of the tags change each second, and five hot controllers change all of theirs in each scan, which makes 40,000 changes a second. Each value is the clock of the scan that changed it. Sixteen `curl` processes write and read ten times a second each, half of that to the hot controllers. A death is a frozen host, and counts for 5 s.

The limit of a delay is the sampling interval of 100 ms. That of a write is one period and a half, since it waits for a scan and for that scan's release.

## What it showed

These runs had 12 hosts on a machine at a load of 80 to 110. Times are the median and the 99th percentile, in ms.

| With only the limits raised | Calm | In a death |
|---|---|---|
| `vplc subscribe` | 23, 78 | 25, 86 |
| HTTP | 22, 66 | 23, 61 |
| MQTT, with the node's host as the victim | 26, 358 | **2,436, 6,035** |
| Writes | 66, 149 | 67, 132 |
| Reads | 60, 110 | 56, 147 |

**The long tail of writes was the Python client's.** The slowest native write took 422 ms in a death. Streams were at their limit too. The gap was the MQTT node's successor.

It builds its subscription on the thread that also renews its claim. That took about 1 s of CPU, so on a starved machine it lost the claim before it was born, and three hosts built at once.

| Change | What it did |
|---|---|
| Each controller's names are encoded once, and not for each seat through a JSON tree | The serialiser and its trees had been a fifth of the node's samples |
| The index of names is built for a device at its first command | Its map had been a seventh |
| The node shares the description's tags, and metrics share the names of their types | The node's peak fell from 277 to 242 MB |

They were not timed apart. With all three, NDEATH comes 1.98 s after the freeze, NBIRTH at 2.9 s, and the last birth at 3.3 s. The 99th percentile in the node's death was 3,005 and 2,920 ms, and 151 ms if another host died.

OPC UA served 200,000 items with a median age of 237 ms and a 99th percentile of 458, in 1.9 GB and 0.79 cores, after a start of 13 s. It delivered 12,200 of 20,000 changes a second, and skipped the samples between. That was one run of `bench/opcua.py --items 200000 --controllers 50 --changing 0.01`, with no death.

## On a quiet machine

These had 30 hosts on a virtual AMD EPYC of 32 cores, with two deaths in 24 s. Each is one run, and no value went back or was skipped. Times are the median, the 99th percentile and the last, in ms.

| Client | Calm | In a death | Hosts' peak, median and most |
|---|---|---|---|
| `vplc subscribe` | 16, 26, 30 | 16, 27, 274 | 43 and 47 MB |
| HTTP | 12, 27, 34 | 12, 27, 278 | 44 and 146 MB |
| MQTT, with the node as the victim | 26, 69, 73 | 43, 2,505, 2,721 | 93 and 198 MB |
| Writes, in the worst of the three runs | 58, 104, 112 | 57, 138, 396 | |
| Reads, likewise | 58, 102, 150 | 53, 123, 331 | |

The interval equals the period here, so a run's delays depend on the phase between the two, and can be up to 100 ms longer.

## Wrong guesses

- **That births were slow.** They took 1.3 s, but that was `mosquitto_sub` printing hex. In binary they take 0.35 s.
- **That vplc had skipped 1,872 changes.** Mosquitto had dropped them, since 500 births and their data pass its queue of 1,000 messages. The manual now says so.
- **That 200,000 was a good limit.** The first plant that tried it had one setpoint more.

## What stands in the way

Two of the three seconds are the silence after which a node is replaced. A shorter one would cost needless births of 12 MB each. A deputy that keeps a warm subscription would save the third, for 100 MB on a second host. Neither is built.

## Deploys and memory

A model tester found that [any deploy made devices die](bugs/many-tags-on-busy-hosts.md), and that hosts took up to 560 MB. The runs here are of
`bench/plant_clients.py mqtt --tags 250000 --controllers 100 --hosts 4 --hot 1 --callers 0 --kills 0 --deploys 3 --array MeasuredValueOfTheSensor`, on two CPUs of a busy machine. Each row is one run, and adds to the one above.

| Change | Devices' deaths | Delay: 99th percentile and last, ms | Hosts' peak: median and most, MB |
|---|---|---|---|
| None | **137** | **4,285, 6,059** | 355, 512 |
| A subscription keeps its streams | 0 | 95, 198 | 346, 467 |
| Equal lists of exposed tags share their memory | 0 | 238, 374 | 209, 332 |
| A list takes none while it repeats another, the node has no copy of the names, and an order is dropped once it is sent. Two deploys | 0 | 81, 184 | 146, 247 |
| The same with three deploys and a death | 0 | 81, 216 | 164, 253 |

**The rule for streams.** A host's stream stays for as long as it is open, even if some of its controllers leave, since a host samples only what it runs. Controllers that come get a second stream. After any failure the two become one, so a host with no place for the second is asked as before.
Keeping a stream only if its list was the same would have been shorter. But one seat that heals would then interrupt all controllers of two hosts.

Kept streams needed two guards in the sampler, which a new stream had made needless. It chooses its tags again if a rebuild has moved the couplers' inputs, and it gives up a read that a removed seat never answers. Both are from reading the code, and neither has a test.

**Waits grow with the list,** by 2 s for each MB of names. That holds for a host's first line, for a backlog before its stream is opened anew, and for OPC UA before it leaves a host that has stale controllers. None of them keeps a value good: that still ends two intervals, three periods and 1.5 s after its sample was asked for.

OPC UA ran with 249,900 tags on two CPUs, beside ten busy loops of the hosts' priority. Before, it went through all four hosts, had 4 of 15 watched controllers after 24 s, and none from 29 s to the end at 110 s.
Now it had all after 11 s, and kept its stream through three deploys. In the first, four of the 15 were stale for 2 s. That is one run of each.

**The stream that [stayed stale](outside-check-0.8.0.md#the-repeat-on-df7153f9) is not explained.** Its record is gone, and one run of its seed with these changes passed. The code has two ways to it.
One is the read that is never answered, if the seat came back before the subscriber's host had seen it go. The other remains: a host that cannot take up one amendment takes up none, so its subscriptions do not ask a stand-in that has become a primary.

**The question for the release:** do 200,000 tags meet their target in three runs on 32 cores that nothing else uses? Thirty hosts need more CPU than a shared machine has to spare.

Commit 3e5612e8 ran on such a machine, with two deaths in 24 s. Its hypervisor took up to 2% of the CPU time. No value went back, was skipped or was not good. Times are 99th percentiles in ms.

| Client | Calm | In a death | Hosts' peak, median and most, MB |
|---|---|---|---|
| HTTP | 30, 28, 25 | 29, 28, 26 | 44 and 128 |
| MQTT, with the node as the victim | 66, 66, 67 | 2,880, **3,066, 3,001** | 76 and 152 |
| The same with commit 5aba1302, afterwards | 66, 67 | **3,280, 3,227** | 102 and 192 |

So the target of 3 s in the node's death is missed in two runs of three, and the earlier 2,505 ms were a quicker machine's or a luckier run's. [What stands in the way](#what-stands-in-the-way) is unchanged.
