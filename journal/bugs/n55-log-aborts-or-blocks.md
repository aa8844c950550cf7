# A closed or full log aborted a field, held outputs on, or hung a host

- **Found by:** A model tester of the devices, and others of leads and of stress: `devices/unwritable_log_crashes_field`,
  `leads/full_log_pipe_holds_outputs_on`, `leads/full_log_pipe_blocks_host`, `stress/stalled_log_reader_blocks_stop_and_history`.
- **Showed as:** A field aborted or never wrote `safe`. A host ignored SIGTERM, and its takeovers were in no history.
- **Cause:** Threads with other duties wrote to standard error themselves, some with a call that throws.
- **Fix:** `os::log` queues up to a megabyte for a thread of its own, which says how many lines were lost.
- **Tests:** `Log.DoesNotWaitForItsReaderAndCountsWhatItLoses` and `Log.EndsWhileItsPipeIsFullOrClosed`.
- **Cost:** A thread, up to a second at the end, and lines that are still queued at a kill.
- **Notes:** Catching the exception leaves the blocking. Making the descriptor non-blocking changes it for every process that
  shares it.
