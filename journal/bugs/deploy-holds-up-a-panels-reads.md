# Any deploy holds up a panel's reads of a slow controller

- **Ids.** doors 5
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use: a deploy of another controller's program, and a period of about 1 s or more. Expected: reads within a millisecond, as before. Got: one takes 1.4 to 2.8 s at a period of 3 s. A panel with the usual timeout of 1 s loses its connection, and a stop behind that read waits too.
- **Cause.** Each new description makes a new feed, which has no sample until the next scan (src/stream/modbus/server.cpp:138). By reading, a heal does the same.
- **Fix to try** is to keep the feed while the map is the same, and give its `Subscription` the live source in place of `fixed`, as MQTT does.
- **Test.** `tests/open/cases/deploy_holds_up_a_panels_reads.py`, as an expected failure.
