# How long to wait for a late partner

## The problem

An early claim shortens the gap after a real death. It also turns more stalls into takeovers, and each
of those costs a degraded scan and about fourteen datagrams.

## Measurements

Fixed shares of a period, full load, 8 s with one kill, three seeds, on a machine that lost 3 to 8% of
its CPU time to its host:

| Wait | Longest 2 ms gap | Unprovoked takeovers | Degraded scans per million |
|---|---|---|---|
| 0.25 | 121, 172, 53 | 49,166, 40,035, 13,101 | 215,650, 232,011, 47,486 |
| 0.35 | 38, 55, 53 | 16,821, 24,572, 14,395 | 50,512, 93,340, 90,893 |
| 0.5 | 31, 94, 3.1 | 6,897, 10,299, 646 | 10,873, 71,651, 1,192 |

We expected to trade gap against degraded time. Under load there is no trade: early claims add the load
that makes other scans late, and both get worse. On a quiet plant the gap is simply 1 plus the wait plus
two round trips: 1.42 to 1.45 periods at 0.35, and 0.5 cannot reach the goal of 1.5.

## Choice

0.35 of a period. For a second after a takeover turns out needless, the lane waits 1 ms or half a period,
whichever is shorter, if that is longer. Periods of 3 ms and more are not affected. We did not time the
adaptive rule against the fixed ones on one machine. The first full-load runs with it had 1,204 to 2,378
unprovoked takeovers, on a quieter one.
