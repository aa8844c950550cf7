# The edge node flapped for ever, with no lasting alarm

Found by model testers of SCADA and of leads: `scada/broker_packet_limit_gives_no_alarm`, `leads/long_exposed_list_flaps_edge_node`.

- **Showed:** two births and deaths a second, and no alarm.
- **Cause:** only a failure before the subscription counted as a rejection, and an exception cleared its own alarm.
- **Fix:** a node that dies young, or before the broker has read its births, has an alarm until some node has lived for 15 s, and waits longer each time. `vplc check` and `vplc deploy` refuse a list past the limits.
- **Test:** `test_one_that_takes_no_birth_is_an_alarm`, `ExposedLimits.*`, `Handover.AHostThatWasRejectedRestsWhoeverDies`.
- **Cost:** a birth may come up to 16 s after the cause is mended. A node that is replaced in its first 3 s leaves an alarm for 15 s.
