# How cheap a scan can get

## The problem

After [multicast](multicast.md) and the [flight recorder](flight-recorder.md), a 2 ms scan with two standbys cost 39 µs besides its program, and 107 with one coupler to an address.
The aims are 0.75 and 0.5 of release 0.5.0, which on that machine is about 32 and 86 µs.
The changes below come to about 1.3 µs by estimate, and **both aims are missed**: [alternated runs](traced-misses.md#every-run) of the whole release gave 0.80, 0.88 and 0.90, and with one coupler to an address 0.60, 0.62 and 0.67. The changes were not timed alone at 2 ms, and the recorder is not shown to be within its 1 µs.

## The roofline

One profile of each shape, with 30 hosts on a quiet virtual AMD EPYC that has no AVX-512. The limits are estimates, for this protocol and for UDP sockets on that machine.

| µs a scan | Full segments | Its limit | One coupler to an address | Its limit |
|---|---|---|---|---|
| Sending | 14, in about 1.9 calls | 12. A frame, and a share of two records and two acknowledgements, are 1.6 calls | 38 and the calls' entry | The same, while a host makes the switch's 15 copies |
| Reading | About 5 | 5 | 21 and the calls' entry | 21, for 15 answers and the rest |
| Own code | About 16 | 6, for 65,000 instructions from warm caches | 25 to 31, in earlier runs | 10 |
| Other threads | 2.4 | 0.7, for the disk and for waking | 4.8 | 2 |
| Sum | 39 | 24, or 0.55 | 107 | 80, or 0.47 |

So the goal of 0.5 lies below the limit. The aim of 0.75 needs half of all that own code and the other threads have above theirs.
Half of own code is in functions of under 0.16 µs each. The largest items are deltas and their hashes with 2.2, fetching seats' lines with 2.0, and tags with 1.5.

The other threads took 7.2 µs for each 2 ms scan, of which a third is charged to that period: the recorder 2.4, the API 1.9, the look for events 1.9 and the store 1.0.

## Measuring on a busy machine

With a load of 150 to 400 on 32 CPUs, runs in turn differ by a third. **Drills that run at the same time agree to about 1%** in most runs, and 6% in the worst. Each had six hosts at stretch 10, in a network namespace of its own.
Their lanes sleep, so every cache is cold, and own code costs 70 µs a scan. Work that goes by the clock shows well there. Work that goes by instructions does not, and was counted by callgrind in the simulator.

## What each change gains

| Change | Measured | At 2 ms, estimated |
|---|---|---|
| The look for events passes over seats that have no news, and takes all twice a second. It also copied every status a second time, to find those that await consent | With the next row, the background fell from 31.5, 29.7 and 30.9 to 27.9, 25.3 and 26.6 | 0.3 µs |
| The recorder reviews only tracks that have scans | Not apart. The walk was a seventh of that thread there | Under 0.1 |
| A delta's codec is chosen once, and its tail padded once. A line's masks come before its bytes, so AVX-512 does it in one step | 17,400 instructions a scan became 14,400 without AVX-512. With it, 2.08 µs became 1.53 in one run of the simulator, in which all else fell by a sixth too | 0.4, and more in the recorder |
| A host's datagrams are padded to one size, so that GSO takes them in one piece | Calls for records fell from 0.41 and 0.40 a scan to 0.35, and in the 10 ms class from 0.42 and 0.45 to 0.28. Too little for the times to show | 0.3 |
| The outline has the lines that later features added, and the edition has the program's regions | None shown. Own code was 73.3, 70.2 and 72.9, and then 72.8, 70.0 and 72.8. That includes the new codec, and the lane's new comparison of each status | 0.2 |

## What failed

| Tried | Result |
|---|---|
| Link-time optimisation of `replica`, `wire` and `schedule` | Own code 73.7, 69.7 and 72.7, against 72.8, 70.0 and 72.8. Nothing in the simulator either |
| The same, guided by a profile from the simulator | 70.6, 65.6 and 68.2, and 6% less in the simulator. That is under 1 µs at 2 ms, for compiling the lane three times and training it after every edit |
| Four tags at once with AVX2: `four-tags.patch` | On Zen 3, four records took 1,131 ns for 1,610, four answers 147 for 200, and seven mixed frames the same as before. On Zen 5, nothing. That is about 0.2 µs a scan |

### Wrong guesses

- **That flat code is slow for its layout.** A compiler that knew every branch took off a twentieth. So the rest is most likely data and address translation.
- **That deltas were bound by mispredicted branches.** Most of their time is the wait for the image's lines.
- **That the quiet machine was like the busy one.** It has no AVX-512, so the codec's widest form does nothing there.
- **That a scan sends three datagrams.** That was a plant of six hosts, in which one controller has records of 14 fragments. The reference plant sends 2.2.

## Not built

| Idea | At most | Why not |
|---|---|---|
| The second standby acknowledges only when asked | 1.9 µs | The primary would need one more round trip to send the frames when the first standby dies, and the bound for gaps has no room for it |
| Surveys keep their connections | 0.3 | A kept connection changes how a dead host or network shows |
| A lane publishes its seats every 50 ms, and not 10 | 0.5 | Calls take their anchors and stop marks from there |
| The field watches one socket of each group | 5 of 107 | It makes no real host cheaper |

## Again for 0.9.0

One run of the reference plant under `perf`, on a virtual AMD EPYC with AVX-512, gave 35.2 µs for a 2 ms scan with two standbys. **Nothing was changed, and the goal of half of 0.8.0, about 19 µs, is missed.**
The drill's floor for the same datagrams was 11.4.

| µs a scan | Measured | Its largest parts, by `perf` |
|---|---|---|
| The kernel | 17.5 | About half of a send is loopback's delivery to the receiver's socket. Freeing what another CPU has read is 1.4, the route 1.6, waking the field 1.0, and sorting out knocks 0.3 |
| Own code | 14.8 | Waiting for a seat's lines 3.6, finding and applying changes 2.2, tags 2.0, publishing statuses 0.7. No other function has over 0.7 |
| Other threads | 2.8 | The API has two fifths, for the drill's own requests and the history. The look for events has a quarter, and the store a fifth |

The kernel alone takes nine tenths of the goal, and each of its items above has been tried. A scan sends 2.4 datagrams, of which one is its frame. So the goal needs [AF_XDP](transport.md), which cannot serve loopback, or fewer datagrams than this protocol has.
What is left in own code and the other threads is items of about 1% each.

A scan with [stock devices](needless-probes.md) did send datagrams that it had no need of.
