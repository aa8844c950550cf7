# Limits and breaks of axes

**The problem.** A model tester found 28 bugs in [motion](motion.md). Most had one of two causes. Stops and slaves were exempt from the checks of other orders. And an axis guessed from its inputs whether its world had changed.

## One check for every setpoint

A setpoint is taken only if the axis can still stop from it within its limits. Braking begins at the last one that was taken, so it passes none. The question was which ramp counts.

| Option | Result |
|---|---|
| Brake at the limit, as moves and slaves did | Passes the limit by the whole way of braking |
| Always look ahead by the axis's own ramp | Stops machines that are right. A cam of 40 mm at 750 mm/s needs 281 mm with a `Deceleration` of 1,000, so it would fail in each stroke |
| Clamp the position at the limit | A step in the velocity |
| **The axis's own ramp, or else the order's own path** | Built |

A move or a stop counts its own ramp, a gear that of its master's move, and a cam the furthest of its points. If such an axis must brake, and its own ramp is too gentle, it brakes just as hard as it must to end at the limit. Its order would have needed at least that.

What it does not see: a curve that overshoots its table's points is caught only at the limit, and stops there within a scan. A gear whose master slows down harder than the slave's `Deceleration`, by no move of its own, may now stop near a limit where it did not.
A table that is changed in use is caught by `MaxVelocity`, or with none by a sum of the points that the slave is between. A test of every step against the velocities was not built, since a short stroke within one scan looks the same.

The random test found two faults in the first version. A slave's mean velocity over a scan kept to `MaxVelocity` while its last did not, at seed 40. And an order that had not yet given a setpoint passed the cam's acceleration on as its own, so a second order in that scan passed a limit, at seed 683.

**Cost.** An axis with limits works out one or two ways of braking in each scan. `bench/st/cams.st`, which has none, took 3.82, 3.85 and 4.12 µs a scan with the old library, and 3.93, 3.91 and 3.84 with the new, on a busy machine.

## Who tells an axis of a break

| Option | Result |
|---|---|
| Set the one mark that halts all axes | The reboot of one drive would stop and unhome a whole machine |
| Clear bit 0 of the axis's `IoStatus` | Where that has an address, the program and the checker would see an input that no coupler gave |
| Refuse a link or a deploy that could make a position jump | Helps no plant until its next deploy |
| **Patch a member of that axis, among the scan's writes** | Built. It changes no program's id, so it comes with the roll, and a replay repeats it |

The library of 0.8 has no such member. There the host changes the axis's `Addresses`, so the error reads `mcErrorSettings`.

A coupler that is silent within its watchdog and comes back with the same life has lost no counts, so its axis stays homed. But once it has left the roster it gets no setpoints. So a drive that is moving then gets a quick stop, unless it has a `MaxLag`, and an encoder's way in that time is no travel. Devices that a controller drives itself are in no roster, and only their `watchdog` and `MaxLag` bound such a step.

## Two libraries

A program's id covers the library's text, so `motion_0_8` is a frozen copy for the rules of 0.8. The corrected one keeps the name of every member, and each new member works from its initial value. So a deploy carries moving axes over, which a test does at six moments of the rotary filler's start.
