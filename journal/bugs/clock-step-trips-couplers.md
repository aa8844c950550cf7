# A forward step of a field's clock tripped couplers

- **Found by:** A model tester of clocks: `field_clock_step_trips_couplers`. 0.4.0 has it too.
- **Showed as:** 20 to 122 trips in 200 steps of a second, with 360 segments. On a host it caused one needless move in 12,000 steps.
- **Cause:** The kernel stamps datagrams by the calendar. One that was stamped before a step and read after it was converted with the new offset, so it seemed
  as old as the frame before it, and the watchdog ran out as the next was due.
- **Fix:** `os::CalendarOffset` keeps the offset from before the last step, and gives the later time that is possible. Fields and hosts both use it. The script now shows no trip.
- **Test:** `CalendarOffset.DatesStampsFromBothSidesOfAStep`.
- **Cost:** A subtraction and two comparisons for each datagram. One that waits for longer than a small step can seem later by that step.
