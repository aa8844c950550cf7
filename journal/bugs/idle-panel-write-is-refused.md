# A panel's write after a second of silence was refused

- **Found by** a model tester of the fixes to calls: `stop_after_failover_is_refused`. No release had it.
- **How it showed.** A write that came more than a second after its connection's last request got exception 6. So did a "stop" on a panel's spare connection after a failover, and the motor ran on.
- **Cause.** A request is dated by the last look at the socket that did not find it. `Arrivals` dropped older looks only when bytes were read. Most requests are read before any look finds them, and the look before one then dated the next too.
- **Fix.** Each look drops those that it outdates.
- **Test.** `Arrivals.ARequestThatNoLookFoundDoesNotDateTheNext`, `test_a_write_long_after_the_last_request_is_made`.
- **Cost.** None.
- **Wrong guess.** That [the ordering of a panel's writes](n91-abandoned-panel-write.md) was the only cause. The script still failed with that taken out.
