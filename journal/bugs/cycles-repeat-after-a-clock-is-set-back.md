# Cycles repeated after a resume if the calendars had gone back

- **Found by** a model's review of the stated limits, and shown in the simulator. The manual of 0.4.0 states it.
- **How it showed.** The disks refuse writes for 5 s. Then hosts and couplers lose power, and the hosts come back with calendars that are 5 s behind.
  After `vplc resume` the couplers got cycle numbers that they had before their reboot. They refused none, and no value was wrong for it.
- **Cause.** With no coupler to ask, only the calendar said how far the lost run could have come.
- **Fix.** A resume adds 10¹¹ cycles, which is three years at 1 ms, for each resume that the epochs show since the stored state. One leap would not do, since the state may be older than earlier resumes.
- **Test.** `ForgetfulDisk.CyclesRiseThoughTheDisksWereFullAndTheCalendarsGoBack` and `ForgetfulDisk.CyclesRiseThoughTheOnlyStateIsFromBeforeTwoResumes`.
- **Cost.** Cycles have twelve digits after a resume. They stay exact in JavaScript for 90,000 resumes. A host of 0.4.0 still goes by the calendar alone.
- **Weighed.** To leap only when the calendar is before the state's own date would cover a flat battery, but not the first test. To leap only when no coupler remembers a cycle would trust one that was cut off early.
