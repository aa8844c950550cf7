# The history left out a loss, a fault and a controller's events, and invented a fault

- **Found by** model testers of the API, of stress and of the core: `stress/history_stays_lost_after_stall`, `api/second_fault_missing_from_history`, `api/events_of_one_controller_go_missing`, `api/history_blames_fault_on_the_fix`, `history_stays_in_future_after_clock_error`.
- **It showed** as `lost` for good on a running line, a resume with no fault after it, an empty list for `k1` beside a busy `k10`, a fault at a deploy, and events dated tomorrow.
- **Cause.** A primary recorded only changes that it saw itself. A fault was known by its program and place, which a deploy changes and a second fault does not. The search for a name matched parts of names. One time served both to order a topic's states and to date them.
- **Fix.** A primary that finds itself given up says that it is back. Lanes count faults. The search is for the whole JSON member. An event whose place in the order is over a minute later than its time keeps that time beside it.
- **Test.** Four new cases of `HistoryTest`.
- **Cost.** One addition in a scan that faults. Until a wrong clock's time has come, the later states of that topic are listed last, with their true times.
- **What failed.** Bounding the order's time would have let a host whose clock is behind record states that no other host takes for the newest.
