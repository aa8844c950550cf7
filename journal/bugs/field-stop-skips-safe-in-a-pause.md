# A field that was stopped in a quiet pause sent no `safe`

- **Found by:** A model tester of clients: `field_stop_skips_safe_after_refusal`.
- **Showed as:** A drive with no watchdog had refused `safe` for 3 s, and was well again. The field ended with no further request, and the motor stayed on.
- **Cause:** A stop ended the pause, and the attempt before the pause counted as the last.
- **Fix:** Only an attempt that began after the stop is the last.
- **Test:** `test_a_field_that_ends_in_a_quiet_pause_tries_once_more`.
- **Cost:** That attempt may feed the watchdog of a device that still refuses, once.
