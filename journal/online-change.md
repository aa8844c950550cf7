# Changing a program between two scans

## The problem

Two copies must change program at one cycle, and either host may die at any point. The rules of
ownership had been model-checked and simulated, so the aim was to add no rule to them.

## Options

None but the last was built, so these are reasons and not measurements.

| Option | Why not |
|---|---|
| End the run, and start from disk with the new program | The outputs go safe, and only retained values survive |
| Start a standby with the new program, and hand over to it | It would have to convert every record. Meanwhile the two copies hold different states, and a takeover changes the program unasked |
| Agree on a cycle, at which each copy converts its own state | A second agreement to get right through takeovers, and the standby would compute where it now only copies |
| **The program's name is part of the state** | Chosen |

The ledger names an *edition*: a program and its initial values. The change is a client's write that the
owner makes at the start of a scan. Its record is an ordinary delta. Whatever decides which scans survive
therefore decides the program too, and undoing a scan undoes the change.

That left one new case, a seat that lacks the edition. It ignores the owner's message. To both sides that is
a broken link, which the rules already allow for. The command avoids the case by having hosts compile
first, but nothing depends on that for safety.

## What it took

- **Images of two sizes.** A copy has room for the largest edition of its seat, and seats differ in what they
  have loaded. The checksum is a sum over lines, so subtracting the sum of a blank image makes it independent
  of the room. A whole image per change was the first idea. It is not needed, and a change that moves no variable
  ships only what its scan changed.
- **No JSON in a scan.** `carry_over` walked two JSON layouts while it copied. It now makes a plan on an API
  thread, of copies and a few conversions, and the scan applies that. The plan also knows which values *could*
  be lost, which is what a person must confirm: the value at the moment of the change is not known beforehand.
- **Requests in flight.** A write is offsets into one layout. Each request names its edition, and is turned
  away under another. The retry looks the name up again. Forces are offsets too, so they block a change.
- **Outputs by name, inputs by address.** Keeping `%Q` by address would leave an output on for ever after its
  variable moved to another bit.

## Revisions

Hosts read revisions from the archive themselves, rather than being sent them. So a restart, a thaw and a
deploy are one code path, and creating a numbered entry only if it is absent is the only lock. A deploy
finishes the revision that it builds on, so a controller runs one of the two newest, and those are all that a
restarted host loads.

Having hosts record revision 1 when they first start was rejected. Editing a file and restarting would have
stopped working for people who never deploy. Instead a host remembers the text that it started from, and the
first deploy collects it.

The deploying machine never compares editions with hosts. An edition's id covers the C compiler, which may differ there.

## Evidence, and its limits

`tests/sim/online_change_test.cpp` kills or stalls the owner or the standby after each of the first 24 datagrams,
for a program that grows and one that shrinks: 192 histories, with no scan lost or repeated, no trip and no missed
deadline. With no fault there is no claim, and so no degraded scan. Changes are not in the Promela model, and
have not been timed at 2 ms on real hosts. [Following a change](following-a-change.md) has the random histories and the drill.

One run on real processes, on a busy shared machine, used `vplc generate --hosts 6 --controllers
20ms=20,100ms=20,1s=8`. It added an array in front of the globals of all 48 controllers, and rolled that
back. The two commands took 2.9 s and 2.6 s. The hosts counted no degraded scan and no missed period, and
the longest gap at a coupler was 1.13 periods.
