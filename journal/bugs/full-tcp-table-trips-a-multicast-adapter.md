# A full TCP table tripped a sound multicast adapter

- **State.** Fixed.
- **Ids.** adapters 1
- **Found by** a model tester, before any release had it.
- **How it showed.** Other clients filled the TCP table of an adapter with `multicast`, which then ignored further ones. It tripped within 5 to 17 s, and stayed out until a session was free. Release 0.8.0 went on driving it.
- **Cause.** Three unanswered [calls](../round-trips.md) were a trip. Only an adapter that refused or closed the session was spared.
- **Fix.** While calls go unanswered, a ping goes with each. An adapter that answers it serves on, under an alarm. One that ignores both clients and pings still trips, since nothing shows that packets reach it.
- **Tests.** `RollCall.test_a_full_tcp_table_is_an_alarm_and_only_silence_is_a_trip`.
