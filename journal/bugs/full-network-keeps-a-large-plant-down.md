# On a network that is nearly full, a large plant's start or a rack's death never ends

- **Ids.** K34, overload 2, overload 3, overload 4, storm 4
- **State.** Open for cables that pass under three times the calm packets, and untried on hundreds of real hosts. Fixed otherwise.
- **Found by** 300 hosts on 12 and on 30 virtual machines, whose network took about 30,000 packets a second from each. Release 0.7.0 has it too.
- **How it showed.** A start was not over in a minute. A rack's death of 10 s gave 37,674 trips in 75 s.
- **Cause.** Surveys, fills, the history and connections are each repeated when packets are lost, and nothing bounds their sum. [The entry](../three-hundred-hosts.md#on-several-machines) has the counts.
- **Seen again** by a model tester on three and six hosts, whose cables passed three to four times the calm packets. After one outage, death or start, lines tripped without end.
- **Fix.** Errands share datagrams, and a lane that has had a late answer [rations its work](../crowding.md). The tester's three cases now end in calm. The history and other connections are not charged. An earlier window for surveys mended only the start, and [was rejected](../three-hundred-hosts.md#the-window).
- **Second fix.** A death still tripped lines for a second, since all its repairs came at once. They now [take turns](../crowding.md#repairs-take-turns), and at three times the calm packets a death trips nothing.
- **Open.** At twice the calm packets a death trips lines, and on six hosts that may not end. A survivor has up to twice its frames and answers to pass, so little room is left.
- **Open with one standby and large states.** The fill of a first standby [is not paced](first-standby-waits-for-turns.md) until packets are lost, so at three times the calm packets a death gave 3 to 11 trips among 30 to 60 simulated controllers. Longer turns do not help, and paced fills left controllers degraded for ten seconds on every network. On four real hosts with 40 controllers of 60 KB, two deaths tripped nothing, but the last controller was degraded for 3.2 and 8.7 s.
- **Open with stock devices.** On three hosts with 24 adapters, a death just after a stall tripped up to all of them, in four runs of five at four and six times the calm packets. One host is then the primary of all. A capture shows that frames to the tie-breaker, their repeats and their answers mostly take a datagram each, and that two fifths of that host's packets go to the dead one. No fix has been tried. One is to hold repeats to a lane that has been silent for two periods.
- **Tests.** `NarrowNetwork.*`. `KnownBugNarrowNetwork.ADeathTripsNothing*` and `tests/open/cases/narrow_network_trips_adapters.py` are expected failures.
