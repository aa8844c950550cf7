# A restarted host served an undeployed `[[expose]]`

- **Found by:** A model tester of clients: `restarted_host_serves_undeployed_map`.
- **Showed as:** Before the first deploy, a host that restarted on an edited file had another tag at register 0 than the others, with no alarm. A panel's write there was confirmed into that tag.
- **Cause:** A host took the running hosts' description only if a controller's shape differed.
- **Fix:** It also compares `[[expose]]`, `[modbus_server]` and `[mqtt]`.
- **Test:** `test_a_host_that_restarts_serves_the_panels_what_the_others_do`.
- **Cost:** Restarting the hosts one at a time no longer brings such an edit in. A deploy does.
- **Notes:** As for shapes, the comparison is made at the start. A host that reaches no other then goes by its file.
