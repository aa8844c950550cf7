# Ports that drop only full packets

Every test of health was short, and so is the last fragment of most transfers. So a host behind a wrong MTU passed for sound, and [kept lines stopped](bugs/small-mtu-stops-a-line.md).

| Option | Verdict |
|---|---|
| Send smaller fragments once a transfer is stuck | Not built. Fragments are found by their number, so it changes the protocol, and couplers' frames would still be lost |
| A periodic test of full size between all hosts, also with one network | Not built. It costs every plant, and does not say which end is at fault |
| **Judge each transfer by its progress** | Chosen. It costs a sound plant nothing, and only picks among steps that are allowed at any time |

| Who sees it | What | Does |
|---|---|---|
| A primary | A copy asks for the same fragments of a fill for 500 ms | Shuns it, and fills another |
| A primary | Both standbys ask three times for the same fragments of a record | Gives way, unless its lane recovers or the network is crowded. In the simulator no coupler trips |
| A link's receiver | It hears its sender for 500 ms, and gets nothing new | Shuns its own seat, and so hands over |

## What failed at first

- The starved heir kept the only buffer for fills, so the third host was recruited and never filled.
- With 19, 20 or 40 blocks the last fragment was full too, and the sender seemed dead. Hence the short sign, which needs level 0.9.
- If its records were small, the deaf host was a good standby, and got the controller back when its shunning ended. The line then stopped for 0.6 s after 2 s, 4 s and so on. Hence the long probe, which costs 1,300 bytes for each review of a controller with a large link.

If the fault is at the sender's port, the receiver goes round its seats in vain, ever more slowly. With two networks, the tests of paths are of full length and raise the alarm. [With one, some of this is left.](bugs/small-mtu-on-one-network.md)
