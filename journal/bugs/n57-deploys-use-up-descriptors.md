# Deploys used up descriptors until the field aborted

- **Found by:** A model tester of the devices: `devices/deploys_crash_field_with_devices`.
- **Showed as:** After 19 deploys that added and removed segments the field aborted, with no `safe`.
- **Cause:** A removed segment kept its descriptor, each deploy started threads for good, and libmodbus cannot take a descriptor
  above 1,023.
- **Fix:** All later segments of a bank share one crew, which is replaced when they change. Drafts and rings are used again. The
  client waits with `ppoll`.
- **Tests:** `test_deploys_leave_no_threads_or_descriptors_behind` and `Gateway.IsReachedOnADescriptorThatSelectCouldNotTake`.
- **Cost:** A bank still has threads of its own for as long as one of its controllers exists, and keeps each map that it has had,
  since a stalled worker may be reading it.
