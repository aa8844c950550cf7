# A host does not start if its cache has no room for a program's code

- **Ids.** core 2
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It is what stays of [a full disk that kept a host off](full-disk-blocks-a-deploy.md). The host serves nothing, and so does not report its disk. It keeps trying, or exits with 1.
- **Cause.** The machine code was written to the cache before it was loaded, and the start could not go on without it.
- **Fix.** Code that the cache refuses is loaded from memory. If it must be built first, gcc works in `/dev/shm`.
- **Tests.** `Files.ACacheThatTakesNothingKeepsNoProgramFromRunning` and `tests/open/cases/full_cache_keeps_a_host_off.py`.
