# Any deploy holds up a panel's reads of a slow controller

- **Ids.** doors 5
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use: a deploy of another controller's program, and a period of about 1 s or more. Expected: reads within a millisecond, as before. Got: one takes 1.4 to 2.8 s at a period of 3 s. A panel with the usual timeout of 1 s loses its connection, and a stop behind that read waits too.
- **Cause.** Each new description made a new feed, which has no sample until the next scan.
- **Fix.** The feed stays while the map is the same, and its subscription follows the plant. After a change of the map, the former feed answers for its tags until the new one has them. Only a read of a newly mapped tag waits for a scan, as does a panel's first read at a host.
- **Tests.** `tests/open/cases/deploy_holds_up_a_panels_reads.py`.
