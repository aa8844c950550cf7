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

## A wary second, and why it went

The first adaptive rule was 0.35 of a period, and half a period for a second after any needless takeover. We
did not time it against the fixed ones then. Later we did, with a real-time thread that took one lane CPU after another
for 0.6 to 3 ms, 75 times in 8 s. The table counts gaps at couplers, in two runs each on a noisy machine:

| Rule | Gaps of 1.7 to 2.0 periods | Unprovoked takeovers |
|---|---|---|
| 0.35 | 1,027, 2,176 | 2,688, 3,765 |
| 0.35, with the wary second | 4,037, 7,071 | 2,410, 3,386 |
| 0.35, and 0.2 more while the partner is heard | 1,901, 2,662 | 2,661, 2,787 |
| 0.25 | 751, 550 | 5,238, 4,686 |
| 0.25, and 0.25 more while the partner is heard | 1,167, 230 | 4,168, 2,349 |

On a machine that stalls every second, every lane is always wary. That saved a tenth of the takeovers, and
brought three times as many gaps near the limit. Trips in these runs went from 16 to 1,622 and
followed the machine's noise, not the rule.

The table favours 0.25. Under kills it lost: 20 s with four kills gave 1,858 and 1,457 unprovoked
takeovers at 0.25, and 439 and 816 at 0.35, both with the grace. Most of those had no stall behind them. A CPU that
shares its core was simply 0.5 ms behind, and the takeovers put it further behind.

## Choice

0.35 of a period from when the partner is usually heard, and up to 0.2 more while its lane is heard about other
controllers. A dead or stalled host is silent, so it gets no grace. A busy one is not.

The simulator found two mistakes in the first version. The grace was added to the allowance for a long record, so
a primary that went deaf in a changeover cost 2.03 periods. And a slower repeat of records, which we wanted because repeats
reach a standby just when it is behind, was too slow for a record of 47 fragments at 1% loss.

## A host that is cut from the others

On separate machines, one partition of a host stopped a controller. The host lost a partner just before it lost the field, won the race, and released a scan
that nobody else had. Both copies of a pair see the same silence, so the cut host won about half of its races. It can then find no standby.

A lane that hears no host at all, and misses a second one, now waits out the grace. We cut each of 15 simulated hosts from the others in turn. The cut hosts kept 96 of 200
controllers before, and 24 after. Those that remain are probably the first that a cut strikes. Silence alone would catch them, but by our estimate it would also delay one
ordinary takeover in 30. So this makes the failure rarer, and does not remove it.
