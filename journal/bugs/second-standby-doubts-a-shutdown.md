# After a shutdown, a second standby that comes back alone raises the alarm for outputs

- **State.** Open.
- **Found by** a model tester. It came with [the alarm for a controller that is starting](starting-controller-hides-a-device-left-on.md), so release 0.8.0 does not have it.
- **How it showed.** Four hosts were shut down with one command. The second standby's host came back alone, and the status said that a device's outputs may be on, in four runs of four. The primary's host never did, and the first standby's did once on busy CPUs. The alarm was gone once the controller ran.
- **Cause, inferred.** That seat does not store the run's last scan, so its disk looks as it would after a death. Only a survey that a majority answers shows it the clean end.
- **Why the alarm stays.** A needless one is the lesser harm beside a device that is on with none.
- **Fix to try** is to have each standby store the last scan before it exits.
- **Test.** `tests/open/cases/second_standby_doubts_a_shutdown.py`, as an expected failure.
