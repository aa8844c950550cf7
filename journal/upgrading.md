# Rolling to a release whose compiler has changed

Hosts pair by a program's id, which is a hash of its generated C, its layout and its initial values. So one changed comment
in `prelude.h` would have stopped a rolling upgrade of every plant, and no test would have said so.

The id is in three places: a running controller's ledger, the datagrams that offer and fill a copy, and every scan of a
recording. Stored states go by layout and revisions by source, so those two survive any id.

| Option | Why not |
|---|---|
| Hash the source, the layout and a stated version of the semantics | A host of 0.2.0 knows a program only by the hash of its C, and so do its recordings. To get that hash a later release must still emit that C. Or a release in between must know both ids and change every ledger, after which 0.2.0 cannot rejoin, and its recordings are lost when the C does change. Equal semantics would also be a claim tested on some programs, where equal C is a fact about each |
| Leave only the runtime's headers out of the hash | The old hash runs over their text, after defines that differ by program, so no constant can stand in for them. They hold the arithmetic, too |
| Let a new host adopt the id of an owner with the same source and layout | A survey carries the id alone, so a new host cannot tell another compiler from another program |
| **Keep released C as it is, and reach new C by a deploy** | Chosen |

An online change already moves both copies to another id at one cycle, carries the variables over, can be rolled back,
and is followed by the checker. So a release with a better emitter keeps the old one as the default, and adds a setting that
is stored with a controller's sources. Hosts roll under the old id, and the operator deploys the new C afterwards. A fix to
a wrong result then also arrives at a chosen moment, and not in the middle of a takeover.

The price is that old branches of the emitter stay. The setting is [a revision's rules](rules-of-a-revision.md).
`tests/released` holds the ids and results of 45 programs, which makes the first such change a deliberate one.
It cannot see a change to a construct that none of them uses.

The results are held apart from the ids because the routines in `services.cpp` are in the id only by a number that
somebody must raise. The version of SLEEF is in it too, so a build against another still needs a stopped plant.
