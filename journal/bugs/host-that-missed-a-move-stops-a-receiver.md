# A host that has missed a sender's move takes the receiver, and stops it

- **Ids.** scada 20
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes a host that is off while a link's sender moves to other hosts, and etcd down when it returns. Expected: the receiver runs on where it is. Got: it is handed back to that host, and waits for its link there, with a trip. It was still so after 20 s.
- **Cause (read).** The host asks the sender's old seats (src/replica/exchange/intake.cpp:58). Nothing keeps a host that knows it lacks a revision from being the primary, as in scada 2.
- **Fix.** A primary that has asked a sender twice in vain asks its own other seats where they believe that sender to be, at most once a second. It then asks there too. [The decision](../links-through-changes.md).
- **Test.** `Links.StayValidOnAHostThatHasMissedTheirSendersMove`, and `tests/open/cases/host_that_missed_a_move_stops_the_receiver.py`.
