# A panel that connects anew for each write of its cycle refuses others' starts

- **Ids.** presses 3
- **State.** Fixed.
- **Found by** a model tester of the new order of commands, on real processes. No release had it.
- **How it showed.** A panel wrote one idle machine's `Run := FALSE` every 50 ms. Of 40 starts of another machine by HTTP, 13 were refused.
- **Cause.** A panel's series was counted only for each connection, so each of its writes changed the mark.
- **Fix.** The primary also counts the series of the last address that wrote the value.
- **Tests.** `APanelThatConnectsAnewForEachStopOfItsCycleIsIdleFromTheThirdOn`.
