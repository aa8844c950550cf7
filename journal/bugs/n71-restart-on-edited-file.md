# A host that restarted on an edited file was no protection

- **Found by** model testers of devices and disks: `devices/standby_on_edited_address_cannot_take_over`, `disks/restart_on_edited_description_never_rejoins`.
- **How it showed.** It never rejoined, or was a standby that sent to the wrong address. There was no alarm.
- **Cause.** Copies compare only sizes and the number of seats.
- **Fix.** A host that starts from files asks the running hosts for their description, and goes by that if the shapes differ, with an alarm.
- **Test.** `test_a_host_that_restarts_goes_by_what_the_others_run`.
- **Cost.** Up to 3.6 s more for a start from files if no other host answers or refuses. Hosts that start in the same instant from different files do not see each other.
