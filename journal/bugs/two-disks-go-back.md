# Writes are lost if two disks go back

- **Ids.** U2
- **State.** Fixed.
- **Found by** a model's review of the stated limits.
- **How it showed.** Both disks that had a write were put back to older copies. A plain or unattended resume lacked the write, with no warning.
- **Cause.** No host recorded how far the others' disks had got.
- **Fix.** The primary sends every seat a receipt after a write, and about once a second. A disk that is behind another's receipt counts as lost, so two of them refuse a plain or unattended resume. `spec/receipts` is the model, and `Receipts.*` are the tests.
- **Second fix.** In 0.7.0 a receipt followed its write by up to a second, and a power cut came first in one trial of five. Now [the write waits for it](../what-disks-prove.md), or its answer says that it is missing.
- **Cost.** Each seat gets a message of about 25 bytes a second. With one standby, a write takes one more sync, on each spare seat's disk.
- **What no fix can do.** Copy every disk at time T. In one history the site loses power at T. In the other a write follows, the site loses power, and the copies are put back. All disks and couplers are then the same, and in the first history a resume must go ahead. A record in etcd would not help, since etcd runs on the same servers.
- **What stays.** [All disks that go back](all-disks-go-back.md).
- **Second reader.** A second model found that the proof holds only for all disks, and that an etcd on other servers could know more.
