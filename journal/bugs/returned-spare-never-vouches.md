# Open: a returned host that is only a spare never vouches for a clean stop

- **Found by** a model tester of the fix for returning hosts: `returned_spare_never_vouches`. That fix caused it, and stays, since the old bug lost a confirmed write.
- **How it shows.** After a clean stop, the primary and such a spare wait for the third host. With an empty disk in the spare they would start. Nothing is lost.
- **Cause.** The seat reports its memory as damaged for as long as its stored state is from an earlier tenure, and a spare stores no new one.
- **Tried.** Nothing yet. Next: drop the old state once the spare hears a run that has a standby. Only leaving out the report would bring the loss back.
- **Test.** `ReturnedSpareTest` in `test_last_disk`, an expected failure.
