# True reports

The page, the history and the status each said things that they had only inferred. Model testers found fourteen such bugs. Most had one of four causes.

## The page

Twelve texts called outputs safe, each by itself, and three views each decided what "live" meant. Now `outputs.js` and `freshness.js` do.

- The status named only silent devices, but a stop is also unconfirmed while a coupler is late or an adapter outlives its timeout. So the overview now has the couplers that the answer to a stop would name. A host of 0.8.0 gives none, and then the silent ones count.
- A read of a slow controller waits for seconds, so its own timeout cannot show that the primary has frozen. The overview can, within two seconds.

## Trips

A primary inferred a trip when its program waited or its inputs lapsed.

| Option | Result |
|---|---|
| Count only what a coupler says | A coupler that has lost its power says nothing, so its trip and its capture would come when it is repaired |
| Count at once, and take it back later | Counters of Prometheus cannot fall, and the alarm has been seen |
| Count a wait on the coupler's word, and a silence once a majority of the voters is heard | Chosen |

It costs a wait's trip one scan of delay. If all couplers fall silent and the primary cannot rule a rival out, the trip is counted when they answer again. `couplers_silent` is told at once, as before.
A scan has one more test of a word that is zero.

## The last word

Each state was compared with the history once, so the events of a deposed primary, which arrive after the cut, stood for good.

| Option | Result |
|---|---|
| A primary that may be deposed records nothing | A real loss of all couplers would not be told |
| Order entries by epoch | It changes the stored form, and a reader would still see `waiting` last |
| The primary that hears its voters compares again whenever the history has changed and rested | Chosen |

It reads seven topics of each of its controllers four times a second, off the lanes. A deposed primary never answers back, so two cannot fill the history.

## The event of a command

A command's effect travels with the scans, by UDP. Its event was fetched by TCP, and saved up to a second later.

| Option | Result |
|---|---|
| Withhold the answer until a host has fetched the event | A stop would fail in a cut |
| Put the event into the scan's record | It changes the ledger, and the answer's text is known only after that scan |
| Save each page that is fetched, before asking for the next | Ten syncs a second in a storm, and no help if TCP fails |
| Send the event to the lanes of the controller's other hosts, and wait for a receipt | Chosen |

A lane only copies such a memo into one of 64 slots, in the branch that skips unknown kinds. A thread of low priority saves it, and sends the receipt the same way. The sender repeats it every 100 ms.
An event that does not fit a datagram is cut, and dated a millisecond later, so the whole one replaces it when it is fetched.
Drains and a capture's conditions are still only fetched. A drain's effect is on the disk that has its event, and the conditions are themselves kept in the history.
