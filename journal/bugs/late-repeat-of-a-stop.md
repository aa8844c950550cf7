# A late repeat of a stop stops the controller again. Open

- **Found by** a model tester of clients: `late_repeat_of_stop_stops_again`.
- **How it showed.** A stop with the client's own id and no anchor, a start, 600 writes and two drains. The same stop again got 200, and the line stood. The two drained hosts remembered the id.
- **Cause.** For a stop, a primary goes by its own memory alone (`client::may_need_recall`). That lacks the id if the primary had no copy when the ledger forgot it, or its host or the run has started since.
- **Why it stays.** A [search of other hosts](kb5-late-retry-counts-twice.md) would hold every new stop up by a scan, and by up to a second beside a silent host.
  A disk shows only that a stop may have been made, and in doubt outputs go safe.
- **Test.** `KnownBugOldId.OfAStopStopsTheControllerAgain`, with a start from disk in place of the drains.
- **Meanwhile.** Repeat with the `id` that vplc gave, or send `Vplc-Anchor`.
- **Not tried.** A search of a few milliseconds that stops in doubt. It would mend the case of the drains, but not a start from disk.
