# Simulated PROFINET stations, and GSDML

The [driver](profinet.md) had one counterpart, p-net, which cannot be in the repository and is one station. And an engineer had to copy each submodule's numbers and parameter bytes out of a vendor's file.

## The stations

They follow [the other simulated devices](device-simulator.md): their own protocol code, one socket for all frames of a thread, and the kernel's stamps for the watchdog. The same models wrote them and the driver, so p-net and Wireshark stay as outside judges.

The trial's throwaway controller was run against them before the driver existed:

| From the second port | p-net | Simulated |
|---|---|---|
| Hold factor 3, with 0 or 1 frames missing | Kept | Kept, 3 of 3 |
| With 2 missing, which is exactly the hold time | Kept | **Ended**, 3 of 3 |
| With 3 missing, or 6 at a factor of 6 | Ended | Ended |
| 4 missing at a factor of 6 | Kept | Kept |
| Another MAC address, or a counter 8 cycles back | Ended | Ended |
| A counter 40 cycles back, or 100 ahead | Kept | Kept |

They judge the hold time by stamps, so they are stricter at the very limit. That was left. They also refuse the end of the parameters until each described record has come, which a real station would not. Otherwise a driver that forgot one would pass.

| Question | Options | Chosen |
|---|---|---|
| How a thread gets only its own frames | A filter with each station's address, a macvlan for each station, or the thread's number in the MAC address | The last. The filter has five instructions for any number of stations. A station's MAC address then depends on the number of threads, as a replaced one's would change |
| Where frames may go | Any port that has the address, or only a named one | Only a named one, or loopback in a namespace that has nothing else. A drill makes its switch without being asked |
| The drill's switch | Static entries, as before, or learning | Learning, in plants with stations only. A takeover rests on it, and a woken primary could steal the address back |
| Faults on request | A signal, the drill's board, or a file | A file that lists them. A signal names no station, and the board is awkward for a script |

## Drills

On four busy CPUs, with the driver as it first came. All held, with no miss or trip that its fault did not excuse.

| Plant | Faults | Longest gap, in periods |
|---|---|---|
| 20 stations at 20 and 100 ms | 3 kills | 1.78 |
| 9 at 50 ms, once numbers were turned round | None | Not noted |
| 900 at 80 ms | 3 kills | 1.93 |
| 30 at 40 and 100 ms, on four hosts | A reboot and a dark switch | 1.01 |
| The same | 15 at random, with 73 excused misses and 13 excused trips | 2.71 |
| The same | A rolling restart | 1.46 |
| The same | Three deploys, each with a kill | 1.71 |
| The same | A power cut of all hosts | 1.29 |

Then 900 stations on three hosts, on 32 quiet cores, for 42 s with 8 kills, in the order of the rows. Each host had 300 stations before a kill.

| Period | Outputs checked | Longest gap | Oldest input | Device threads, µs for a frame | Simulator, µs | Its stalls | Verdict |
|---|---|---|---|---|---|---|---|
| 20 ms | 4,070,399 | 2.17 | 3.74 | 11.3 | 11.2 | 0 | Held |
| 10 ms | 8,163,258 | 2.15 | 3.68 | 11.5 | 10.3 | 1, of 9 ms | Held |
| 20 ms | 4,059,810 | 2.03 | 3.64 | 11.1 | 11.1 | 0 | Held |
| 10 ms | 8,159,206 | 2.03 | 3.79 | 11.6 | 10.2 | 2, up to 34 ms | Held |
| 20 ms | 4,079,092 | 2.08 | 3.69 | 11.3 | 11.0 | 0 | Held |
| 10 ms | 8,132,112 | 2.19 | 4.05 | 12.0 | 11.3 | 16, up to 174 ms | Held |

No run had a miss or a trip, excused or not. The simulator's stalls are not explained. One of 174 ms would have tripped a station that was in service, so they probably fell in the start or the end of the run.

A station gets two frames of outputs in a period here, a scan's own and a repeat. `vplc check` and the plan for CPUs first counted one for each cycle at an adapter's cost, which was 20% low. They now count the mean of the frames in and out, which is 2 to 8% high. Periods under 10 ms were not drilled.

## What a revision keeps of a GSDML file

An EDS file is copied whole into the description's text. Of 93 public GSDML files, WAGO's for its 750 series has 9.1 MB, and three more have over 1 MB. A description may have 32 MB, and each command parses it.

| Option | Verdict |
|---|---|
| The whole text, as for EDS | Four such files would not fit, and each revision would hold them |
| The whole file, compressed | A pull would need no new rule. But the bytes depend on the library's version, so an upgrade would look like a change |
| Only the resulting submodules and records | The smallest, but a backup's description could no longer have a parameter changed by name |
| An excerpt: the same XML, with only the items in use | Chosen. There is one reader, and the excerpt is itself a GSDML file |

Only the last was built. `vplc check` takes 0.15 s with WAGO's file. The price is one rule in `vplc pull`, which must never write an excerpt over the vendor's file.

The excerpt must give the same stations as the file, and the same excerpt again, or a pulled folder would differ from its revision. The fuzzer holds both. It found two breaks within minutes: an element of the wrong name that was read but not copied, and a doubled attribute. After those it ran 926,000 inputs with none.

Every access point, module and submodule of the 93 files was assembled: 12,529 stations came out, and 331 were refused, all for PROFIsafe. That shows that the files are read, and not that stations take the result. Only p-net did: with its echo's gain set to 3 by name, it gave 4.5 for 1.5, and 900 for 300.

## Wrong guesses

- **Data first went into `%I` byte for byte.** PROFINET sends the high byte first and a program has the low one first, so every analog value would have been swapped. Nothing failed, since the simulator swapped nothing either. The file's data types now say which bytes are numbers, and the generated plants have one in each direction.
- A wrong module's message first listed names that contain what was written. WAGO calls its 750-430 "75x-430", so all its hundreds of modules were listed. Now it lists those that have the rarest word of the name.
- Parameters of the same name were told apart by their records. WAGO has all channels in one record, so channel 0 became "#1". The file's menus name the channels.
