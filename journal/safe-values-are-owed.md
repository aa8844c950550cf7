# A stop owes safe values

Three bugs had one shape: vplc was told to stop, made an attempt or none, and left outputs on with nothing said.
They are [the wait for a standby](bugs/stop-in-a-wait-for-a-standby.md), [a field's last attempt](bugs/field-tries-safe-only-once.md) and [a device with no watchdog](bugs/device-without-a-watchdog-stays-on.md).
The rule now is that safe values are owed until the I/O confirms them or its stated watchdog has run out, and that whoever gives up says so.

## The wait for a standby

With `on_standby_loss = "stop"`, a lone primary released nothing. A coupler applies a halted frame only with a new cycle, and an heir can rescue only if it holds the newest cycle that was applied. So a halted frame would have cost the heir its rescue.

| Option | Result |
|---|---|
| A new message that halts with no cycle | Not built. Other makers' couplers and fields of 0.7.0 drop it, so their outputs would stay on |
| Release every halted scan | `no-halt-if-sealed` breaks `survives_a_crash` after 11 states |
| Release halted scans once sealed | No violation in `idle` (59,594 states), `idle-roster` (356,246) or `group-idle` (208,410) |

The entry guessed that voting had to change. It does not, because the primary already seals in both cases that matter: for a client's call, which needs a secure scan, and after its heir has been silent for 500 ms and three periods.
A sealed primary has no heir whose rescue it could spoil. No message changes, so the rule needs no level.

A primary also seals for a mere read, and just before it pairs a learner. A halted frame then would drop outputs that a long `watchdog` carries through a short wait, and lock `stay_safe` couplers, by the luck of who was reading.
So only a stop, a fault or the run's end goes out at once, and a wait after those 500 ms. The run's end had the same bug, unnoticed: a shutdown in the wait sent no frame.

## A field that lets go

`modbus::Debt` knows whether the device has had other values since it last took `safe`. Any answered request may feed its watchdog, so the debt ends only after a whole `own_watchdog` with no answer.

A device that refuses is the hard case. More attempts get `safe` through if it was only busy, but keep it on if it is broken and any request feeds it.

| Attempts at a device that refuses | Busy for 3 s, no watchdog | Refuses for good, watchdog of 200 ms |
|---|---|---|
| One, as in 0.7.0 | On for good | Off after 0.2 s |
| Every 200 ms for 10 s | Off after 3 s | On for 10.2 s |
| One rest of 2 to 5 s, then every 200 ms | Off after 3 to 5 s | Off after 0.2 s |

These times are by reasoning, and `OwedDevice.*` holds the last row's schedule.

With no `own_watchdog`, the manual's bound of a minute decides whether the field reports the device, but it tries for only 10 s. A deploy that moves the device waits 15 s for the field, and would otherwise be refused for a minute whenever a running device was unplugged.
A device that was already safe is no longer waited for at all, where 0.7.0 spent 10 s on it.

`own_watchdog` is kept beside the coupler's map and not in it. In the map it would be stored and compared, so that stating it would have needed a stop.

Not done: the field's alarm for a removed device is only in its log, since the hosts no longer know that coupler.
