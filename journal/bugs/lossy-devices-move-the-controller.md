# A lossy cable at the devices moves the controller again and again

- **Ids.** H30
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A lossy cable at the devices moves the controller up to 36 times a minute.
- **What is known.** Hosts take a lost answer for their own fault. It was about 20 moves in 180 s at 1% loss, and 8 to 36 a minute at 3% (journal/devices-without-a-fix.md). Trips at 5% were not traced. Each move opens the window of A6. See [lost-answers.md](../lost-answers.md).
- **Test.** `tests/open/cases/lossy_cable_at_the_devices_moves_the_controller.py`, as an expected failure.
