# Over 32 subscribers starved

Found by a model tester of SCADA: `scada/over_32_subscribers_starve`.

- **Showed:** with 50 subscribers, a healthy controller was `stale` again and again.
- **Cause:** a scan took 32 samples, and fewer if other calls waited.
- **Fix:** samples have 64 places of their own.
- **Test:** `SampleRoom.*`.
- **Cost:** a scan may copy for 64 subscribers, not 32, and each primary takes about 3 KB more.
