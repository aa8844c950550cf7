# `latch` drops the edges of a short halt

- **Found by** a model's review of the promises that read narrower than in 0.4.0.
- **How it shows.** A program waits a few scans for another coupler's inputs. A pulse on a `latch` input in that time is never seen, so a count is short. Release 0.4.0 kept it.
- **Cause.** Since [old levels started a motor](latch-replays-edges-after-halt.md), a halted frame empties the queue of edges, however short the halt.
- **Open.** For a long halt that is necessary, since a kept edge is an old level. For a short one it is not: a silence of up to a second past `watchdog` keeps its edges, which are then as old. The same bound for a halt was not tried.
- **Test.** `KnownBugOneCoupler.KeepsTheLatchedEdgesOfAShortWaitAsOfAShortSilence` is an expected failure. A fix must give the halt in `OneCoupler.ReplaysNoLatchedEdgeOfAHaltOrALongSilence` a length.
