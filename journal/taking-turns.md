# Servers that are told to stop together

## The problem

A host of 0.7.0 leaves within four seconds of SIGTERM, whatever that leaves behind. If automatic updates reboot two servers of three in the same minute, a controller with couplers runs on alone, and one with stock devices ends its run. If they reboot all three, the plant stops. The same signal to all hosts was also the only way to shut a plant down, so the host could not tell a patch from a shutdown.

## Options

| Option | Why not |
|---|---|
| A lock in etcd | etcd runs on the servers that reboot, and small plants have none. One lock would also let a 30-server plant go only one at a time |
| Ask for a drain on SIGTERM | Two drains that are asked at once each see the other in service. A drain also outlasts the restart, so somebody must undo it |
| Put the rule into the lanes, for each controller | Two hosts could each be released by half of the controllers, and wait for each other |
| Wait on every SIGTERM | A reboot takes minutes, and a supervisor that was not told kills after 10 to 90 s. A kill is worse than leaving. So the wait is set beside the supervisor's limit, in the unit |
| **A claim in each host's report, and the drain's own test** | Chosen |

This is mutual exclusion with one bit for each host. A host goes only after a look that began with its claim already up, and that counts every other claimant as gone. Of any hosts that together would be too many, the last to raise its claim sees all the others. The highest claimant either goes or drops its claim, so somebody always goes. A silent host counts as gone, which is the safe side.

It changes no ownership, lease or vote: it only delays the stop that 0.7.0 makes at once. `tests/deploy/turn_test.cpp` interleaves single reads of reports on 3 to 8 hosts.

## The price

`systemctl stop` on every server now takes 15 minutes unless the controllers are stopped. So there is `vplc shutdown`, and a UPS must use it. The hosts answer it only when their runs have ended, since a command that polled would miss the outcome of a host that then exits.

A host that has been dead for days makes each restart of its two partners wait the full time. That is right, since such a restart leaves a controller with no standby.

## What a model tester found

| Find | Mend |
|---|---|
| On six hosts with periods of 1 and 2 s, a controller was lost in the turns. Two spare seats remained, so all three of its copies could leave together, and a host waits only 3 s for a new copy | Hosts that have copies of one controller go one at a time |
| `vplc shutdown` exited with 0 after two of three hosts had died, with a stock device still on. It did so too for a controller whose copies had all died | It waits up to 5 s for takeovers, and exits with 1 for a controller with no primary |
| `patch-in-turn` took a stall of 2 s for the restart, and undid the drain before the reboot | It waits for a new `host_started` event |

SIGTERM to the primary of stock devices, 0.05 to 1.3 s after the third host had started, ended no run in 95 tries, nor in 49 on 0.7.0.

## What thirty repeats of the tests found

| Seen once in 30 | Cause | Mend |
|---|---|---|
| The second host left at once | Most likely the new primary's report was late. With no copy in sight the status says `lost`, which was taken for "does not run" | A controller may run on any host that is silent |
| A host that had shut down "did not answer in time" | It exited between its handler's return and the sending of the answer | It waits until the answer has left |

Thirty more repeats then passed. `patch-in-turn` took 30 hosts with 60 controllers at 100 ms through a restart each in 52 s, with no trip, in one run.

On starved CPUs with the sanitizers, two hosts "did not answer in time" once more. By reading, a caller that finds its host gone in a probe gave up without looking at an answer that had come meanwhile. A shutdown now outlasts one failed probe. No test forces that order.
