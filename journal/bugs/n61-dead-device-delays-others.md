# A dead device delayed `safe` for others, or blocked deploys

- **Found by:** A model tester of the devices, and one of the clients: `devices/dead_device_delays_safe_at_field_stop`,
  `devices/dead_device_blocks_field_deploys`, `removed_hung_device_blocks_field_stop`.
- **Showed as:** A pump ran on for a minute after SIGTERM. A device was never handed over, and no later revision was taken up.
- **Cause:** The main thread joined devices' threads, bank by bank and at each removal. A removed coupler left only when another
  applied scans, and its wait failed the whole revision.
- **Fix:** All devices are told to stop before any is joined, and removed ones end in the background. Any frame shows that the
  controller has gone on. Each coupler comes into service by itself.
- **Tests:** `test_a_hung_device_delays_no_deploy_and_no_other_devices_safe` and
  `Departure.ComesSoonForOneThatFramesNoLongerName`.
- **Cost:** The process still ends only once a hung device has timed out.
