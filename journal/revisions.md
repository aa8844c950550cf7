# A node that is behind, or on an edited file

Each node took the newest description that it had for the newest that exists. Editions have no order, so "another" passed for "older".

## Knowing the plant's revision

An owner writes its host's revision into the ledger in any scan that runs that revision's program, and not only at a change. Otherwise a rollback of a deploy that had not yet reached
a controller would leave no trace. A host has missed a revision if a state that it stores, or a peer's report, has a higher one (`host/standing.hpp`).

| Option | Why not |
|---|---|
| Do nothing while etcd is down | Restarts must need no etcd |
| Refuse in the lane, by the ledger alone | Revisions can be deleted and numbered afresh, and then no stored state would ever start. So the archive, when it answers, outranks the ledger, and a start may lower the number |
| Fetch the revision from a peer | It would end the wait too, but needs a new route, and signatures that hosts do not keep |

A seat whose host is behind says that it would not start, so that another with an equal state does.

## Hosts check that a controller is stopped

The lane drops a seat only if its copy is not in service, between two scans. If one is, the whole host stays at its revision. Taking up all but that controller was rejected:
the API, the history and SCADA would each need a plant that is no revision's. Stopping the controller unasked was rejected too. The field still takes the revision up, and may
reboot the couplers, so the command also looks again just before it records.

"Stays safe" is made true by the revision: it names, for each controller that it rebuilds or brings back, its own number, and a run from a state older than that begins stopped.
A flag in the host's memory would not outlast a restart.

## Before the first deploy

A host keeps the description that it started from. Refusing every edit of seats would end the documented way of working from files, in which adding a controller reorders seats harmlessly.
So only a host that loses a seat needs consent. Making every blind first `deploy --stopped` ask would have burdened each new plant, so the revision is marked, and hosts compare.

A host that finds others running another shape takes their description. Refusing to start would have left the plant without it.

## The number of seats

It changes as a period does: every seat is dropped, and the controller is resumed from its disks. The stop is a confirmed write, the primary must have saved it, and all hosts must have heard of the run.
Hosts that stay are at least half of the new seats, so every majority knows of the last start. No rule of the protocol changes. `spec/starts` models it, and 16,000 histories of the simulator's family `resize` kept every promise.

A stopped controller is not resized by just any deploy, since it would lose its unretained values unasked.

## Links that change

The two ends change at different moments. Ordering them fails for a pair that gain links to each other, and for a new type. Halting the receiver would trip a line at each such deploy.
So the deploy refuses while the receiver runs and could not tell. `hold_inputs` for the length of the change is the way to say that an old value is fine.
