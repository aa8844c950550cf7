# A watchdog of over 65,535 periods was cut short

- **Found by** a model tester of the core: `long_watchdog_is_cut_short`.
- **How it showed.** At 2 ms, with `watchdog = "600s"`, the program halted after 132 s.
- **Cause.** The ledger's count has 16 bits, and was capped.
- **Fix.** Such a coupler counts in steps of several periods, by the replicated clock. No format changes.
- **Test.** `Ageing.AWatchdogOfMoreThan65535PeriodsIsNotCutShort`.
- **Cost.** It may end up to two steps early: 20 ms in that case.
