# A receiver comes back late after an outage

- **Ids.** ioleads 20
- **State.** Fixed.
- **Found by** a model tester of the leads on I/O.
- **How it showed.** With no standbys, links were valid up to 11 periods after the network's return.
- **Cause.** A silent sender is asked only every 250 ms.
- **Fix.** A lane with effort to spare goes on asking: one datagram in a period, and at most 4 KB a second. So a sender with one seat and a period of 20 ms is asked in each period. To ask when anything is heard again would not do, since after a cut between two hosts nothing else is. With shorter periods, long lists or more seats the pause is still several periods, up to 250 ms.
- **Test.** `Links.AreValidWithinThreePeriodsOfTheNetworksReturn`.
