# Deploying past silent hosts, from revisions that can be trusted

## A host that dies silently

A frozen host accepts a connection and never answers, just like one that is compiling. A deploy gave both two minutes and
then failed: one run waited 73 s and had to be repeated.

| Option | Why not |
|---|---|
| A shorter timeout | Any limit is too short for some program |
| Have the call return at once, and poll | A second way to report a compiler's failure, and a change to the API |
| **Ask for the host's report while the call waits** | Chosen. Reports need no lock that a compile holds, and every call on a host gains from it |

A host is given up after 3 s and a second look of 0.6 s, since a stall of the asking machine spoils only one of the two.

Silence used to fail a deploy because a revision had once crashed every host. Now only a controller that is lost does.
Two checks had relied on that failure: a change that needs all of a controller's hosts, and the closing of seats. Both now look again.

In one of 180 runs of a test on a busy machine, a host that had been frozen as it compiled did not get its primary back within two minutes of thawing. Its logs were
not kept, and the test may have been paused from outside. But the simulator showed a cause that would do it. Planned moves wait for the lane's reserve of spare
datagrams, which only scans earned, and a lane with one 100 ms controller needs a minute to earn it. Each stall of a busy machine spends more. With a check added for the trial, 13 of
3,000 `upheaval` histories took 16 to 55 s to get back to their best seats, and none failed to. Now time earns too, and none took 15 s. The test asks for the primary again.

## One change to a host

Controllers changed eight at a time, wherever they were. Now up to 64 do, but no two with a copy on the same host. For the reference load
that is at most 60 rounds, where the fullest host sets a floor of 40. With no excuse for the drain, 2 of 20,000 `deploy` histories failed before, and 1 of 60,000 after.

That one has another cause, and a single controller. During a move the owner sends a change to the standby and to a learner, and
the two share the record's pace. The standby's 53 datagrams took 1.3 ms, and the owner claimed. Both links wake at the same moment, so
the standby usually goes first by luck: in a script, the first 45 changes did. Now the learner waits. For the few round trips in which both are paired, the owner
still needs both to have a change in time.

Two scripted drains with three 64 KB controllers, of 300 and 30 seeds, were meant to show the first cause. Neither saw a claim without the rule, so the test checks the rule itself.

## Signatures

None but the last was built.

| Option | Why not |
|---|---|
| Client certificates alone | Not safe by default, and every field's certificate could write |
| A MAC with the host key | The deploying machine need not have it, and fields must not |
| A MAC with the operate token | Fields and viewers could not check. A description says where outputs go |
| **Ed25519, with the key derived from the operate token** | Chosen. No new secret, and the rest need only a public file |

The signature has a key of its own in etcd, so the format of a revision did not change. Unsigned ones cannot be accepted as old,
since whoever writes one chooses its number and time. So the upgrade has a step, which signs only if the newest equals the operator's files.

## Old revisions

A fixed bound was rejected: the archive is the only record of what ran, and nothing knows which recordings will be verified. Hosts
keep two, and the operator bounds the archive.

## Time at 6,000 controllers

In a profile of `--dry-run` with no host up, comparing programs took 19% of the samples, comparing builds 15% and decoding the revision 12%.
The first two now run on several threads, and copy less. Five runs went from between 1.52 and 1.96 s to between 1.04 and 1.12 s.
Every command decodes the whole newest revision, which was then 8.9 MB.

## Why a deploy did not end on 300 hosts

Two deploys on a busy machine were stopped after a minute, with a load average over 500. The suspects were compilers and status polling. A profile of ten
hosts out of 100 showed neither: all hosts' compilers took 1.6 s of CPU time together, since they share a cache and its lock. The API's threads had two thirds of the samples,
mostly in JSON and `malloc`.

For one revision a host parsed the whole plant's JSON up to three times: to fetch it, to take it up, and to see which sources the one before had. It wrote it up to three times too: to
store its copy, and twice to hash the layout. That work grows with the plant on every host, so on one machine it grows with the square. A first deploy
records two revisions.

Reading the code showed three more costs, which were not timed apart:

- Each seat's host was found by a search through all hosts' names.
- Every program of a host's seats was translated again, and its initial image rebuilt, changed or not.
- The cache held one description. The command loads the new one and then the old, so it evicted the new one just before every host needed it.

| Option | Why not |
|---|---|
| Compress the JSON | It would fit in etcd, but take as long to parse |
| A part for each host | Every host needs all placements to relay calls, and one signature and one atomic write would become many |
| A lock, so that one host parses a description for all | A host that froze with it would hold up the others on its machine |
| **Strings with lengths, in one zstd frame, copied as it is and decoded once** | Chosen, and the only one built. Small revisions stay JSON, which people and earlier builds can read |

| A first deploy on 300 hosts, on an idle machine | Before, one run | After, two runs |
|---|---|---|
| A revision | 8.90 MB | 0.91 MB |
| Until three sampled hosts had both revisions | 25 s | 5 s, 15 s |
| The command | 36 s | 16 s, 26 s |
| CPU time of all hosts meanwhile, their usual work included | 767 s | 235 s, 497 s |
| Memory of a host afterwards | 160 MB | 116 MB, 115 MB |

So the old build did end, once it had the machine to itself. The two that did not had run at the lowest priority beside other work. Why the two later runs differ so much is not known.

Decoding is still a third of what a host does to take up a revision, and still grows with the plant. Calling `malloc_trim` afterwards was tried, and hosts still grew by 44 MB:
their memory is locked. Why one deploy once recorded no revision was not found.

At the reference load a round of `--reshapes` now ends: in 18 s, and in 16 s under a profiler, with 2,221 trips. The runs that had not got past their first revision were also recording, which these were not.
`--deploys 1` went from 16 s to 12 s, but is as late as before: it had 15,515 unprovoked takeovers then and 13,057 now, with controllers degraded for most of the time in which programs changed. A guess, not tested:
the rule of one change to a host does not protect hosts whose lanes share a CPU.

## A deploy that succeeded too easily

An independent check on several machines saw a deploy exit with 0 while one controller kept its old program. The command changed the controllers that some host
had named as outdated. Hosts answer when each has compiled, and this controller's copies had moved in between, so none named it.

| Step | What it left open |
|---|---|
| Hosts also name their current copies, and a running controller that nobody names is asked after again, and then changed | A second review reproduced two more ways: a stuck claimant that says `lost` and later wins, and both copies' hosts frozen |
| The command fails for a controller that may still have a copy in memory | After that failure, the controller can come back on its old program with no alarm |

Our first test of the race passed on the old code too. A dismissed copy lingers for half a second, and its host named the controller. The test now waits that out, and fails on release 0.2.0.
