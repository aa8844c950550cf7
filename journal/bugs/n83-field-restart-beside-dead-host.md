# With one host of two down, a field's restart lost the controller

- **Found by** a model tester of the core: `core/field_restart_beside_dead_host_loses_controller`.
- **How it showed.** `lost`, days after the death, unless some client had read in between.
- **Cause.** A lone owner sealed only when somebody asked. After the reboot no voter of its roster was left to rule the heir out.
- **Fix.** It seals once the heir has been silent for 500 ms and three periods, and only while a voter answers. The model lets an owner seal at any time, so it needed no change.
- **Test.** `LastHost.TakesBackARestartedFieldThoughNoClientHasAsked`.
- **Cost.** A standby that stalls for longer can no longer rescue the controller. A field that restarts within that time of the death still needs a resume ([KB19](kb19-resume-with-no-copy-destroyed.md)).
