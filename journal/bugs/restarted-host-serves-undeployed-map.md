# A restarted host served an undeployed `[[expose]]`

- **Found by:** A model tester of clients: `restarted_host_serves_undeployed_map`.
- **Showed as:** Before the first deploy, a host that restarted on an edited file had another tag at register 0 than the others, with no alarm. A panel's write there was confirmed into that tag.
- **Cause:** A host took the running hosts' description only if a controller's shape differed.
- **Fix:** It also compares `[[expose]]`, `[modbus_server]` and `[mqtt]`. Hosts that boot together from different copies of the file reach no other at their start,
  so each also asks its peers every second until most agree. One that is outvoted serves no panel and no MQTT, and has an alarm.
- **Test:** `test_a_host_that_restarts_serves_the_panels_what_the_others_do`, `test_a_host_that_started_alone_on_another_map_serves_no_panel`.
- **Cost:** Restarting the hosts one at a time no longer brings such an edit in. A deploy does.
- **Notes:** A host that has heard no other yet serves by its file, since a lone host must serve too. It finds out about a second after another answers.
