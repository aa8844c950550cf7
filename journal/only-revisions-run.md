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

It applies only with etcd. A folder of revisions is on the hosts' machine, or mounted by all.

## The field

Putting off only the one controller's couplers would let the field take the rest. But its ports and devices may belong to another controller in that revision, and a device would then have two writers.
The primary's host refuses the whole revision too, so the field does the same.

The first guess was that primaries send notices only for couplers with devices, so that the field would have to ask. They answer any segment with one twice a second, so no message changed.
