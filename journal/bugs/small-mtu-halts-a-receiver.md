# A link's receiver stays on a host that is deaf to full packets

- **Ids.** core 6
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** The port of the receiver's primary drops incoming packets of over 1,400 bytes. The link changes 4 KB in a scan. The receiver's outputs go safe, and it stays `stopped` on that host with "links from k0 are not valid", though it has two standbys on hosts that hear the sender. Nothing names the host. The control drops all packets to that host: a standby takes over, and the line runs.
- **Cause (read).** All else that a primary hears is small: acknowledgements and the couplers' answers. Only those decide who is primary (`replica/roles/succession.cpp:11`, `review`). The short last fragment of each transfer arrives, and `Intake::on_values` takes it for a sender that "is alive, and itself sees to what is missing" (`replica/exchange/intake.cpp:121`).
- **Fix to try.** If a transfer's missing fragments have not shrunk for some periods, strike the own seat and hand over to a standby, at most once in a while. One hosts' path test of full size, also with a single network, could name the port and mark the host unfit for cores 3 to 6 together.
- **Test.** `tests/open/cases/receiver_deaf_to_full_packets_waits_for_good.py`, as an expected failure.
