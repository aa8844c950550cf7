# A controller whose last state was only on drained hosts never started

- **Found by** a model tester of the core: `two_drains_then_clean_stop`.
- **How it showed.** The plant was stopped cleanly while the hosts of both copies were being drained. After the start the controller was `starting` for good, with no alarm.
- **Cause.** Only a seat with the newest state may start, and a drained host never did unasked.
- **Fix.** A drained host starts a stored state if no seat that serves has one as new. The drain then moves the controller off.
- **Test.** `StaggeredStop.ADrainedHostStartsWhatNoOtherCan`.
- **Cost.** Such a host holds a copy again until the handover is over.
