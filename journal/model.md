# Modelling ownership

## The problem

The core of the protocol (promise, commit, rescue) is small. What surrounds it is not: seals, dismissal,
a third copy, swaps, restarts and changes of roster each have an argument of their own, and each
argument quietly assumes that the others are not happening. The model exists to make them meet.

## What it found

Three faults, all in the first C++ as well as in, or missing from, the written rules. Each was first
suspected while writing the rules down as Promela, then confirmed by a search. Each is fixed, and kept as
a broken variant.

1. **A roster change during a planned move split the history** (`no-one-change-at-a-time`). Only the
   owner counts its quorum in both rosters. With two standbys, one can hold the change and the other not.
   Each then wins its own roster. The roster now stays fixed while there are two rivals. Giving standbys a
   joint quorum would also need a message that tells them when to leave it; we did not try that.
2. **A dismissal was confirmed to anyone who asked** (`no-dismissed-by-asker`). A freezes. B wins,
   pairs C, and later gives up to C. A wakes, hears no voter, and asks B, which truthfully says that it has
   given up. A then owns the controller beside C. The confirmation now goes only to the life that
   obtained it.
3. **A late whole image took a copy backwards** (`no-rising-cycles`). A follower forgot, across a failed
   claim, that its scan came from the present owner. It went back behind a scan that it had acknowledged,
   and as heir later rescued from there, losing a scan that a client could have read.

One weakness is left. If an owner with two rivals claims and then dies, the heir that it named may be
unable to rescue, while the other rival is shut out. Choosing the heir with more care removed the
shortest trace, but not one in which the new standby claims first. It takes a second fault and breaks no
history, so `survives_a_crash` excludes it.

## Keeping the search small

The network is the set of all messages ever sent, so delay and repeat need no bound. What makes that
affordable:

- A copy's messages follow from its state, so sending is no choice of its own.
- A message leaves the set once it can change nothing.
- Replies are noted at once and acted on at any later time, which covers their loss and delay.
- Late promises are left out. They only make a voter refuse what could have been lost anyway.
- Voters are kept sorted while the roster is fixed. With three voters and two scans that took an early
  version from 2,199,770 states to 462,536.

One configuration with everything cannot be finished, so features meet in pairs and triples. Most rows
use a single voter: quorums have rows of their own, and the faults between copies did not need them.

Compiling the verifier with `-O2` made the short searches slower overall (`swap`: 23 s against 10 s with
`-O1`, both on a busy machine), so only the long ones use it.

## Wrong guesses

- Seven of the first 25 variants were not caught. Three needed a second scan: a
  variant proves nothing until the bounds let it do harm. Two were hidden by the pruning of messages,
  which assumed the very rule that had been removed. Pruning is now off for those.
- The other two were not needed for safety as we had phrased them, within the bounds tried: a claimant
  that drops its claim and follows its old owner again, and a claimant that accepts a handover. The C++
  does the first after a hopeless claim, so the model now allows it.
- Protection was first meant to last through any claim. The search showed the weakness above.
