# If pings were blocked, late inputs counted as fresh

- **Ids.** A11
- **State.** Fixed.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A station served on inputs of 600 ms under a `watchdog` of 120 ms.
- **Cause.** Only a round trip tells a queue from a slow timer, and only pings made one.
- **Fix.** Once pings have gone unanswered for half a second, the driver also asks twice a second in a way that a working line must let pass. A station gets a DCP Identify for its name, whose ticket is the time. An adapter gets the first segment of a TCP handshake from a raw socket, whose sequence number is the time. Ordinary handshakes [would not do](../evidence-from-devices.md#the-age-of-an-adapters-inputs), since TCP's repeat of a lost one looks like a delay. ListIdentity by UDP needs another port, and some adapters delay its answer on purpose.
- **Cost.** None while inputs keep to their numbers or pings are answered. With no ping, a queue is found up to about a second later.
- **Tests.** `QueueWithNoPing` and `SlowTimer` in `tests/e2e/devices/test_late_inputs.py`, and `tests/open/cases/late_inputs_count_as_fresh_without_ping.py` for a station.
