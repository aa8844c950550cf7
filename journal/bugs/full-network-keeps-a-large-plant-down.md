# On a network that is nearly full, a large plant's start or a rack's death never ends

- **State.** Open.
- **Found by** 300 hosts on 12 and on 30 virtual machines, whose network took about 30,000 packets a second from each. Release 0.7.0 has it too.
- **How it showed.** A start was not over in a minute. A rack's death of 10 s gave 37,674 trips in 75 s.
- **Cause.** Surveys, fills, the history and connections are each repeated when packets are lost, and nothing bounds their sum. [The entry](../three-hundred-hosts.md#on-several-machines) has the counts.
- **Fix.** None yet. A window for surveys mended only the start, and [was rejected](../three-hundred-hosts.md#the-window).
- **No expected-failure test.** It has shown only on many machines, and the simulator has no limit of packets for a machine that several hosts share.
