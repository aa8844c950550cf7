# The status has no alarm for a device that dead hosts have left on

- **State.** Fixed.
- **Found by** a model tester, as a lead beside [the page's claim](page-calls-a-starting-controller-safe.md). Release 0.8.0 has it too.
- **How it showed.** All hosts died, and one came back. The controller was `starting`, with no alarm, and its Modbus device with no watchdog was still on.
- **Cause.** The status doubted the outputs of stock devices only once the controller was `lost`, which takes a majority of its hosts.
- **Fix.** A seat also doubts them while its stored state is from the middle of a run, unless a survey has shown it that run's clean end. So a first start has no alarm. After a shutdown, only a host that left early or [was the second standby](second-standby-doubts-a-shutdown.md) raises it, until it hears the others.
- **Test.** `tests/open/cases/starting_controller_hides_a_device_left_on.py`.
