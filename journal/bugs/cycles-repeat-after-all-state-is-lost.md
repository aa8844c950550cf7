# Cycles begin again when a resume finds no state at all

- **Found by** the simulator: `reshape` 75010874.
- **How it showed.** Two hosts of three were drained, so a new controller only ever ran on the third. That one came back with an older disk, and the couplers lost power. After `vplc resume` they got cycle 22, having had 239.
- **Cause.** A resume works out how far the lost run can have come from its stored state, or from the couplers. Here neither was left.
- **Open.** It was found too late to try a fix. The resume does say that all retained values are lost.
- **To try next.** The other seats recorded the first run's birth, which is a date. Count the periods since then.
- **Test.** `KnownBugDisks.CyclesRiseThroughAResumeThatFindsNoState`.
