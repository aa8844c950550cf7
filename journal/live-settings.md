# A new period with no stop

## The problem

A new period, `watchdog` or `on_standby_loss` took a stop, a deploy, a resume and a start: 0.6 s in a script, with outputs safe and all variables lost but the retained. A host's `cores` and `address`, and `[tuning]`, stopped the whole plant.
The cause was one in each case. These values were part of what a run *is*: of the fingerprint that seats compare, of the terms by which a host keeps a seat, and of the identity by which a host and a field agree on a coupler.

## The rule

**Settings belong to the edition, and identity goes by the first settings.** An edition already changed in one replicated scan, survived any fault, was finished by the hosts and could be rolled back.

| Option | Result |
|---|---|
| Take the settings out of the fingerprint and the identities | Needs two forms of each while hosts of 0.7.0 are there. Hosts could no longer tell a rebuilt controller from the one that they have, and the documented `stop`, `deploy`, `resume` would fail at the resume |
| A fingerprint for each edition | Mends the seats, but not the field. One that took a new `watchdog` before the primary would have had its couplers taken for others, and the line would halt |
| Each host takes the period when it gets the revision | A takeover would go back and forth, and the leases would not hold |
| **The revision keeps the first settings beside the present** | Chosen. A controller that has had no change has the ids, fingerprints and messages of 0.7.0, so the only gate is one `if` in the plan |

The history lies in the stored map of couplers, which the revision, the field and the checker all had already.

## What the period touches

| Part | Danger | Answer |
|---|---|---|
| Couplers, longer period | The first long gap trips them | The change waits until each segment has answered with the new period. Notices and their tag were there already, for a field that had missed a deploy |
| Couplers, shorter period | The field gets the revision first, or a notice overtakes the scan | A segment changes its period only by notices, and those name the longer one for a while |
| Leases | A successor waits 1.4 short periods, while a lease of 1.15 long ones runs | The state keeps the former period. `spec/periods` finds two writers without that, without the wait before it is cleared, and without it at a forced resume |
| Ages of inputs | They are counted in periods | The scan of the change counts them again |
| Links | The two ends change at different times | The sender says its period. An order of the two changes cannot work, since two controllers that follow each other would each wait for the other |

A first idea was to count the former period down by scans. Scans that are late run back to back, so that bounds no real time. A primary now clears it by its own clock.

## What was left

- **The thread.** A seat's lane is its address, and its class decides that. A controller keeps its class, so one that goes from 100 ms to 2 ms shares a thread with slow scans. Moving it needs a class for each seat, and a move of each copy in turn.
- **An adapter's RPI and timeout** are fixed when its connection opens, and a new one drops its outputs. Keeping a longer timeout than the description gives would leave outputs on for longer after the death of all hosts, so the deploy refuses, and says what keeps them.
- **`safe`, `stay_safe`, `latch` and a device's blocks** stay part of a coupler's identity. That is the only thing which shows that a field has missed a change of them, and a wrong safe value is worse than two deploys.
- **A field of 0.7.0** heeds notices, so it was thought to follow. On real processes it rebuilt its couplers for the revision, which tripped them. The deploy now refuses while such a field drives.
- **Drives.** Outputs leave half a period after their scan, so from 20 to 5 ms the setpoints come 7.5 ms sooner from then on. For the rotary filler's starwheels that is a step of 4,900 counts, and their simulated drives allow 4,096.
  A model tester saw the filler fault in both tries, and in one of two from 10 to 20 ms. The model also keeps its first period, as a real drive keeps its cycle time. So the deploy refuses. Spreading the shift over many scans was not tried.
- **`field` and `model`** restart the couplers, which go safe in any case.

## No choice by state

At first a halted controller got a new run for its new settings, as in 0.7.0, and so the thread of its period. That choice went into the revision, but the state that it rested on did not last.
An operator's start during the deploy, or a takeover that ended after a network cut, left a revision that rebuilt a running controller. Its hosts refused it until someone stopped the line. With the field frozen and the primary killed, that happened in the first try.

| Option | Result |
|---|---|
| Refuse a start once a host knows of such a revision | A start can still come between the deploy's last look and its record |
| Record another revision that takes the rebuild back | Needs the command to live, and hosts with no copy have already rebuilt |
| A new run only if the period changes by much | The same race, for fewer deploys |
| **A controller that can change as it runs always does** | Chosen. It keeps its variables too. The thread is had on request, with `--rebalance` |

A new run is left for what could not change while it runs, and for `--stopped`. Those are now refused too while a copy may go on by itself.

## Standbys

`standbys` to or from 0 needed a stop only because it was part of a run's identity. Members already went from any number to any other. The identity now goes by the seats that the controller was founded with, which each layout has.

`field`, `model` and an adapter's interval keep their stop. Another field has other sockets, another model is another machine, and an adapter drops its outputs with its connection. Outputs go safe in each case, and with no stop the machine would then start again unasked.

## Drills

Both ran on four CPUs of a machine that was compiling, with controllers at 50 to 500 ms unless the row says otherwise. Each seed was run once.

| Drill | Result |
|---|---|
| `bench/broken_deploys.py`, seeds 1 to 3. Each deploy changes periods, and meets a kill, a freeze, a cut, or an operator's stop and start | All 120 deploys finished with no new run. Two exited with 1 while all datagrams were cut, and ten were killed, and each finished when it was repeated |
| The same before this change | Each seed ended within seven deploys, with a controller lost that an operator had stopped for a moment |
| `bench/renewal.py`: 3 hosts to 12, all replaced, ten changes of period, and back to 3 | 45 kills, 355 confirmed writes and 79 changes in 154 s. No trip, lost write or new run, and the longest gap was 1.20 periods |
| The same with `--interlocks`, seed 478 | 38 kills and 354 writes in 148 s. No trip, lost write, new run or lapse of a link, and the longest gap was 1.49 periods |
| The same at 20 to 250 ms, seed 508 | 38 kills and 418 writes in 133 s. No trip, lost write or new run. **Two outputs at 20 ms came after 2.57 periods,** when 18 lanes and the field stalled together, for up to 56 ms |

The eight scripts that first showed these stops all pass: a move, a new period, growing, shrinking, two kinds of healing, and two starts with a server missing.
