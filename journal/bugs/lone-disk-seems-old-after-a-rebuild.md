# A controller that gave up its standbys needed a forced resume

- **State.** Fixed.
- **Found by** a model tester of membership, before any release had it.
- **How it showed.** After a stop and a deploy of `standbys = 0`, the resume said that the remaining host's disk was empty, damaged or old.
- **Cause.** The revision that leaves one host demands a state of that revision. But it also ended the run, so none was ever stored.
- **Fix.** Such a revision makes no such demand. A controller with no standby has one disk, and cannot tell if that is put back.
- **Test.** `test_a_controller_that_gives_up_its_standbys_resumes_with_its_values`, in tests/e2e/reshape/test_members.py.
