# A force of one bit took a subrange out of its range

- **Found by** a model tester of clients, with `force_leaves_subrange`.
- **How it showed.** `force Speed.14 TRUE` made an `INT(0..100)` 16434, also after the release.
- **Cause.** Such a bit was only marked as not writable, which a force ignores since inputs may be forced.
- **Fix.** The tag says that it is a subrange's bit, and the force is refused. One made earlier can still be released.
- **Test.** `test_wired_forces.py`.
- **Cost.** None.
