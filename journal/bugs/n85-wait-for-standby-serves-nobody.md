# A controller that waited for a standby could not be read or stopped

- **Found by** model testers of the core and of histories: `core/no_read_or_stop_while_waiting_for_standby`, `history/controller_without_standby_cannot_be_stopped`.
- **How it showed.** It showed `stopped`, every call timed out, and it started by itself when the standby came back.
- **Cause.** Calls join a scan, and it made none. `stopped` had several meanings.
- **Fix.** After three periods it makes scans that run no program and are never released, with a bit of their own in the ledger. The status lists every reason to halt.
- **Test.** `Halts.OneThatWaitsForAStandbyCanBeReadAndStopped`, `Halts.AStartDoesNotOverruleTheWaitForAStandby`, `Halts.AreShownEachByItself`. The model's `idle`, `idle-roster` and `group-idle` show that the heir can still rescue after such scans.
- **Cost.** Release 0.4.0 never clears that bit. If such a host takes over in the one period between its pairing and the next scan, the controller stays halted until a newer host owns it.
