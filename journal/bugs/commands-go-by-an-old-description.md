# Commands go by an old description, and a shutdown leaves a host running

- **Ids.** operator 5, operator 6, operator 29, leads 14, leads 34
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** `vplc shutdown` said that no host ran, while one that was added later drove the machine. A stop or write of an added or moved controller was refused. So was a stop of one that a revision had removed while it ran.
- **Cause.** Only a few commands asked the hosts for their revision.
- **Fix.** Every session asks two hosts which revision they run, in the request that already fetched the amendments, and surveys the plant if that is another. A shutdown always surveys. A reset counts its own delay in the period that the primary reports, since an older one released a later trip. A stop of a controller that the plant lacks goes to the host that reports itself its primary.
- **Tests.** `test_each_command_works_from_each_desk` in `tests/e2e/deploy/test_old_desks.py`.
