# A host does not start if its cache has no room for a program's code

- **Ids.** core 2
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It is what stays of [a full disk that kept a host off](full-disk-blocks-a-deploy.md). The host serves nothing, and so does not report its disk. It keeps trying, or exits with 1.
- **Cause.** The machine code is written to the cache before it is loaded, and the start cannot go on without it.
- **Fix to try.** Load the code from memory when the cache refuses it.
- **Test.** `tests/open/cases/full_cache_keeps_a_host_off.py`, as an expected failure.
