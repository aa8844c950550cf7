# Rings of links

Three open bugs gave a receiver a value that no scan had sent: a held link in a ring gave its declared value, a held link that was added in a stop was not waited for,
and a ring's first scan could take a rehearsed value. [Two](bugs/ring-passes-on-a-rehearsed-value.md) [attempts](bugs/held-link-runs-on-a-declared-value.md) to mend rehearsals had failed.
They had to: if every member waits for another, one must go first, and only the engineer knows what it may assume.

The rule is now that an inlet has a released scan's value or a stated one, and that its program otherwise waits.

## What the first controller begins with

| Option | Result |
|---|---|
| Its declared or old value | A motor [ran on a stale interlock](bugs/ring-starts-on-old-values.md) |
| A rehearsed value | A count can go back, and a program can fault on it |
| Only `valid` or `substitute` | Enough to break any ring, but a held setpoint would need a flag that the program never reads |
| `initial` for a link that otherwise waits | Not built. After a stop, its receiver must tell a sender that waits for it from one that is stopped, which needs the rings' counts again |
| **`valid`, `substitute`, or `initial` for a link that holds** | Chosen |

## Knowing that a link has had no value

| Option | Result |
|---|---|
| The ledger's mark of a run that has not scanned | This was the code. It misses a link that a deploy adds |
| A further byte or state for each inlet | A host of 0.7.0 could not take over from that, so it would need a gate and both mechanisms |
| **The state `unheard` lasts until the first value, and never returns** | Chosen, for links that are not vital. Release 0.7.0 treats `unheard` and `behind` alike there |

A held link that is added to a running receiver keeps the value that the variable has. That is bumpless, where `initial` would make a live setpoint jump for a few scans. So the deploy asks for `initial` only if the variable is new.

## Why rehearsals stay

I meant to delete them. A ring of vital links that 0.7.0 has deployed must then do one of these after any halt, such as a link that timed out:

| Without rehearsals it | Result |
|---|---|
| Waits for good | Safe, but a stall then stops a line until somebody edits and deploys it. An upgrade must not do that |
| Starts on old or declared values | That is the stale interlock again |
| Gets a substitute by migration | Nothing says which value is safe. `Blocked = FALSE` is not |

A member on 0.7.0 would also wait for rehearsals that never come. So they stay, and need no gate, since only a ring reaches them.

The refusal is in check and deploy, as that of vital links on two hosts is. It is not in the reader, because every command reads the description, also beside a stored ring.
Hosts that start from files refuse one too, under the rules of 0.8, and `vplc upgrade` lists a stored one. [No start of such a ring can be right](bugs/ring-passes-on-a-rehearsed-value.md#why-no-start-can-be-right) in every case. To delete rehearsals, a later release must have its upgrade demand a deploy of each stored ring.
That removes `Exchange::rehearse`, the marks in `wire::Origin::halt`, and the `ring` of feeds, senders and controllers.
