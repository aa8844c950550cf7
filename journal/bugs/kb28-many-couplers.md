# One fault misses the deadline or the input age with over 56 couplers

- **Found by** the simulator: `crowd` 90068260 and 90032180. KB28.
- **Cause.** With `lead = 0` a period has no reserve for two rounds to many segments. A change of roster must also reach both members, behind 64 KB records. See [rare-failures.md](../rare-failures.md#left).
- **Open.** Only pinned: a deaf owner of 25 segments at 2 ms with no lead misses in about one history of five.
- **To try next.** Start a deaf owner's claim earlier by `Timing::two_rounds`.
- **Test.** `KnownBugDeadlines.OneFaultCostsAControllerOfManyCouplersNoDeadline`.
