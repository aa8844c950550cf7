# At full load, runs miss the bound at 2 ms

- **Found by** full-size drills: KB26. [The figures](../../docs/performance.md) are longest gaps of 1.70 to 22.11 periods over 20 kills, in six runs, four of them with trips.
- **Cause.** Mostly stops of the shared machine. Some misses have no stop to explain them, and [KB27](kb27-slow-spell.md) is the likeliest cause of those.
- **Open.** Not attempted.
- **To try next.** Dedicated cores, to tell the machine from the protocol.
- **Test.** None of its own, since it depends on the machine. KB27's shows the part that the simulator can.
