# Only members count

Four lists said who holds a controller: a desk's description, a revision, the amendments and the members. Only the last is agreed, yet holds, shutdowns and starts counted the others.
Model testers of release 0.8.0 showed some twenty ways to a false "Held", a false "No host runs" or a lost write. [Membership](../docs/internals/membership.md) has the rules.

## Holds

| Option | Result |
|---|---|
| The command fetches the hosts' revision, and counts its seats | Not enough. Newcomers and former members are in that layout too, and a host that is behind makes holds for the web page |
| Count the layout's counted seats | Not enough. They are those of the last revision, and a move can end after it |
| Each seat answers with its members, and the hold needs most of the newest | Built. It adds one value to an answer, which 0.8.0 ignores |

## Commands

A survey of all hosts before each command would cost 600 ms beside any silent host, and 300 handshakes in the largest plant.
So a session asks two hosts, in the request that already fetched the amendments, and surveys only if one runs another revision or knows that it is behind.
A plant of up to three hosts did not make that request, so each command there costs one more round trip. A desk that cannot read the revisions pays for the survey each time.

## Shutdowns

| Option | Result |
|---|---|
| Store the shutdown, so that a host which boots later stays off | Not built. Booting the servers is how a plant is started, and a server that boots late looks the same. The hosts that took the order are gone by then, and a UPS has no access to etcd |
| Hold each controller that the absent hosts could start | Built later, with one revision for all, and only if this command has stopped a host. Otherwise a repeated shutdown would hold every controller |
| Exit with 1 for each refused connection to another machine | Not built. One stopped service would fail every shutdown |
| Ask what the silent hosts can do | Built. A host that is up behind a firewall is handed controllers, and the others say so. A minority starts nothing. A majority is waited for, and then named |

## Sets of one and two

`spec/members` had no disk that goes back for such sets. With one, it loses a write in 52,867 states, and starts an old run in 17.

| Option | Result |
|---|---|
| Each run states its members at once | Not built. The old disk then states the old ones |
| A revision records who has joined | Not built. A step needs no etcd, and the disk has the old revision too |
| A start hears the whole layout | Built. Such a controller waits for a host that was added and never set up, until a forced resume |

A host whose disk and revision are both old, and which reaches neither etcd nor another host, still knows no better.

## Whose files they are

A new kind of record would make 0.8.0 take the log for damaged, so that the host's name would have had to wait for the commit. It goes in the `ids` record, which releases since 0.6.0 pass over. Each log is rewritten once for it. Release 0.5.0 kept clients' ids in such records, so only the one beside the label counts: at first a log of 0.5.0 was taken for another host's, which `Release050` showed.
Setting another host's log aside was the first thought. But its states are real ones, and the manual has an operator copy a log to a replacement. So it counts as a damaged one.

An amendment of an earlier birth cannot simply be void: a forced resume from no state has a new birth, and needs the healed seats. So hosts only refuse new ones, and the primary restates its seats.
Hosts of 0.8.0 pass amendments on without the birth, which is why it waits for level 0.9.

## Disks that are all put back

Only a record elsewhere can show that. Fields and desks are not there in every plant, nor up at each start.

| Option | Result |
|---|---|
| Note each run in etcd | Not built. A start of 3,000 controllers would write as many keys, and a copy from within a run would pass |
| Note the date of the newest state | Not built. A clock that is set back would disown sound disks |
| Each host notes its log's id, generation and length | Built. An older copy then counts as a lost disk, for which all rules exist |
| The same in a folder of revisions | Tried. The packaged hosts may not write there |
| The same in each host's cache folder | Built later. It needs no etcd, and shows data folders that are restored from a copy, or a snapshot of their volume alone |

etcd keeps each write until it is compacted, so a plant makes five a minute at most: about 1 MB a day. A start costs one more request, and none if etcd is known to be down. The note in the cache is one small file, which is replaced every 10 s at most, and never synced: an older note only shows less.

**No file can show a snapshot of all machines.** Take one of each at time T. In one history the site then loses power. In the other a write follows, the site loses power, and the snapshot is put back. Every file is then the same in both, with its inode and times. Couplers that have lost power know nothing, and the calendar shows only an outage, which may be of any length. The write's value exists nowhere, so no rule brings it back. A rule could only doubt every start, and then no plant would come back from a power cut by itself. A client that remembers its write is no witness either, since a start cannot wait for it.

A second model read this. The write cannot be brought back, and no rule works for every plant. But the argument assumes that all state which a host can read goes back. Three witnesses that do not were never tried: a hypervisor's generation id, which changes when a snapshot is restored and not at a boot; a TPM's counter on a real server; and a field's machine that was not put back. Each would only raise the doubt, and only in plants that have it.

## A restart with no operator

Release 0.8.0 let `after_power_loss = "restart"` trust the last disk, and go on without one host of five. Both lost a stop that the last host took alone.

| Option | Result |
|---|---|
| Go on if the silent host was a spare | Not built. Servers lose power one after another, and the last but one recruits a spare within milliseconds, long before a disk has that |
| Go on, stopped | Not built. Counts still go back, and a server that is a minute late would cost an operator's command |
| Wait, unless the couplers stayed on or the disks are trusted | Built |

This costs availability. After a power cut of the whole site, a server that does not boot holds up its controllers until `vplc resume`. One that had been down or had outlived the others makes them come back stopped.
A server that has been dead for longer than `heal_after` is no member in a plant of four or more, and holds up nothing.
