# Only revisions run

## The problem

Three known bugs had one cause: a host, or a field, chose for itself between its files, its own copy of a revision and the archive's.

| Bug | Who chose wrongly |
|---|---|
| [The old program after `--stopped`](bugs/stopped-deploy-and-late-etcd.md) | Hosts went by their disks, and only etcd had the news |
| [A field takes a refused revision](bugs/field-takes-a-refused-revision.md) | The field went by the archive, and the hosts by their running copies |
| [A late host refuses the right files](bugs/late-host-refuses-the-right-files.md) | A host compared files with the last revision that it had seen |

## A stopped plant

| Option | Result |
|---|---|
| Hosts wait for etcd at every start | An outage of etcd keeps every line off |
| Hosts read the commands' cache, and wait if it has a later revision | This was 0.7.0. Lines stay off until etcd is back, and a deploy from another folder still exits with 0 |
| Every deploy to a stopped plant exits with 3 | True, but each script on one machine has to change |
| The deploy writes into the hosts' own copies | It passes by the checks that a host makes on another line of revisions, and the history loses the event |
| **The deploy leaves the revision beside those copies, and counts the seats** | Chosen. The lines start on the new program with no etcd, and the cache's part is deleted |

A plant that has never run has no data folders, and neither has a desk's folder on the hosts' machine. At first both exited with 3, which broke a test that deploys twice before any start. Now missing folders pass until some deploy has seen a host.
So a desk on the hosts' machine still gets 0 if every deploy so far was to a stopped plant, from there.

It applies only with etcd. A folder of revisions is on the hosts' machine, or mounted by all.

## The field

Putting off only the one controller's couplers would let the field take the rest. But its ports and devices may belong to another controller in that revision, and a device would then have two writers.
The primary's host refuses the whole revision too, so the field does the same.

The first guess was that primaries send notices only for couplers with devices, so that the field would have to ask. They answer any segment with one twice a second, so no message changed.

## Going back to files

Files have no order, so no host can tell newer ones from older. Two guards tried, by the stored state and by the host's last revision, and each refused the right files somewhere.
A third would have asked peers. Instead the way back is gone: `vplc deploy --stopped` does the same job, and gives every host the same program.

The host's list of its last revision's seats is the mark, since it lies outside the revisions and 0.7.0 deleted it whenever a host went back. Its check moved from files to a first revision that was made with no knowledge of the seats. That had none, so a grown plant could leave values behind.

A host waits rather than serving its controllers as `refused`. A deploy to hosts that answer records their files as the revision before its own, and that would start the old program.

## What still runs from files

A plant that was never deployed does, with borrowing from peers and the poll of exposed maps. `up` and `setup` could record its first revision. But `vplc host` alone, on several machines with no etcd and no shared folder, has nowhere to record one that the others would see, and the manual supports that.
Those mechanisms can go only together with that way of running.

## The choice as a function

Whether a host keeps its copies, refuses the archive's revision, waits for its peers or leaves its line is now `choose` in `deploy/agent/choice.cpp`, which reads nothing. A seeded test runs three hosts through deploys, stops, and an archive that is emptied, put back and pruned.
In 3,000 histories no host went back to a deploy that it had replaced, and a last deploy reached all. Without the list of left revisions, or without the rule for a stop that repeats an older deploy, the test fails.
The rest of `Installer` is not such a function yet: it copies, compiles, and starts from files.
