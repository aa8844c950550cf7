# A link's receiver stays on a host that is deaf to full packets

- **Ids.** core 6
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** The port of the receiver's primary drops incoming packets of over 1,400 bytes. The link changes 4 KB in a scan. The receiver's outputs go safe, and it stays `stopped` on that host with "links from k0 are not valid", though it has two standbys on hosts that hear the sender. Nothing names the host. The control drops all packets to that host: a standby takes over, and the line runs.
- **Cause (read).** All else that a primary hears is small: acknowledgements and the couplers' answers. Only those decide who is primary (`replica/roles/succession.cpp:11`, `review`). The short last fragment of each transfer arrives, and `Intake::on_values` takes it for a sender that "is alive, and itself sees to what is missing" (`replica/exchange/intake.cpp:121`).
- **Fix.** A primary that hears its sender for half a second, and gets nothing new, shuns its own seat. A sender that is asked in vain sends a short sign after a long datagram. The probe before a handover is as long as a full fragment if the controller has a large link, so it does not move back. [The decision](../full-packets.md).
- **Test.** `LargeLinks.TheirReceiverLeavesAHostThatGetsNoFullPackets`, and `tests/open/cases/receiver_deaf_to_full_packets_waits_for_good.py`.
