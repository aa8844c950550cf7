# Open: cycles can repeat after a resume if the calendars have gone back

- **Found by** a model's review of the stated limits, and shown in the simulator. The manual of 0.4.0 states it.
- **How it shows.** The disks refuse writes for 5 s. Then hosts and couplers lose power, and the hosts come back with calendars that are 5 s behind.
  After `vplc resume` the couplers get cycle numbers that they had before their reboot. They refuse none, and no value is wrong for it.
- **It needs all of these:** every copy is lost, every coupler has rebooted, the newest stored state is over 2 s older than the last scan, and the calendar has gone back by over 2 s.
- **Cause.** With no coupler to ask, only the calendar says how far the lost run can have come.
- **Not tried.** A fix is possible: the epoch counts the resumes, so run n could begin at cycle n × 2⁴¹, with no calendar. Every resume would then show cycles in the trillions,
  and a host of 0.4.0 would still go by the calendar. To jump only when the calendar is before the state's own date would cover a flat battery, but not this test.
- **Test.** `KnownBugResume.CyclesRiseThoughTheDisksWereFullAndTheCalendarsGoBack`. With the calendars left alone, the cycles rise.
