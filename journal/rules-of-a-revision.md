# Keeping a stored revision's program while the compiler changes

## The problem

A host translates a revision's sources again, to learn the layout and to name the code that it wants ([why](shipping-code.md)). Hosts pair by the resulting id.
So a build that emits one other byte of C cannot join a plant that 0.7.0 runs, and a corrected meaning would arrive in the middle of a takeover. Release 0.7.0 stored the sources and the machine code, but no layout, initial image or tags.

## The options

| Option | Result |
|---|---|
| A frozen copy of the compiler, in a namespace or as a second program | Not built. It is over 20,000 lines, and could be deleted as a whole. But tags, links, online changes and the program view all use the compiler's own types, so each would need a bridge or a second copy too |
| Store the whole compiled program, and never translate on a host | It does nothing for revisions that 0.7.0 has stored, so it cannot be the answer for this release. See [below](#storing-the-whole-program) |
| Freeze the C for a release | No wrong result could be mended |
| **One compiler, which asks for the revision's rules** | Chosen. [Once dropped](one-meaning.md) at fifty branches, when old rules lasted for good and had no structure |

What keeps it small this time:

- The rules are a member of `Dialect`, which is already stored with each controller's sources and is in every key of a cache. A partial deploy or a rollback therefore carries the right ones.
- A released header of `st/runtime` is never edited. New C is a new header, which only a program that uses it includes. So most programs have the same id under both rules, and their first deploy changes nothing.
- The corners of CODESYS are one class, which is simply absent under the old rules. The others ask `has_codesys_corners`, and a search for `k0_8` in `src/st` finds all that is left.
- What is newly accepted asks too. Before the commit, a host of 0.7.0 must be able to compile whatever is deployed.
- More constants are worked out only where the program would otherwise be refused. To fold them everywhere would have changed the C of most programs, for no gain over gcc.

## How it is held

Forty-five programs held the ids, and could not see a construct that none of them uses. The compiler of 0.7.0 was made to write out every program that its tests and examples compile, with its options and fingerprint.
The 911 distinct ones take 64 KB when compressed, and `tests/released` compiles them by the old rules. They include diagrams, charts, exports of Logix and slow tasks.
Outside the repository, the [recorded programs](recorded-results.md) were compared too: all 3,302 that 0.7.0 accepts have its id, layout and values under the old rules, and the other 507 are still refused.

The process that shows a program on the page was given only two members of the dialect, so it would have compiled an old revision by the new rules. It now takes the dialect apart by structured binding, which stops compiling when a member is added.

## Storing the whole program

This is a design, and is not built. A revision keeps its rules for good, so the branches for 0.7 can go only once no stored revision needs them.

| Part | Design |
|---|---|
| What is stored | Beside the machine code and under the same signature: the initial image after set-up, the layout text, the types and tags, twins, slow tasks and their queues, fault sites as text, the facts that `st/image` asks of a module, and the number of the services' ABI |
| Its name | The revision holds the fingerprint, so a host names what it wants without translating. It is kept for as long as any kept revision names it, where code is now kept for two |
| The seam | `CompiledProgram` is built from that record alone, and the compiler only produces it. `Tag` now points into the checked module, for its type and declarations. Those must first become plain tables, which is most of the work |
| Given values | `initial` runs the set-up code again, which the stored library has. It needs the image from before the set-up too |
| The program view | It needs the checked bodies, and proves what a scan did. It would translate by the newest rules, and show values with no proof if the id differs |
| Another processor | A record for each family, or the C itself, which a host with gcc can build |
| Old revisions | The first deploy after a commit stores records for all controllers. A later release refuses to commit while a running revision lacks them, and can then drop the old branches |

Only the services' ABI and the record's format stay frozen after that.
