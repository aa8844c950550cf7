# One full disk blocked every deploy, and its host no longer booted

- **Ids.** core 2
- **State.** Fixed. [A full cache](full-cache-keeps-a-host-off.md) was mended later.
- **Found by** a model tester of the core.
- **How it showed.** A host with a full disk and no copy made a deploy fail, where a dead one would not. After a power cut it served nothing, so a controller needed a forced resume.
- **Cause.** A rollout changed nothing if any host that answered had failed. The host had kept the compressed revision, and could not start without unpacking it.
- **Fix.** A host keeps a revision only once its sources are on the disk, and is otherwise behind. With that alarm and no copy, deploys and the other hosts leave it out.
- **Tests.** `test_a_spare_whose_disk_refuses_the_sources_holds_up_no_deploy_and_still_boots` in tests/e2e/deploy/test_behind.py.
