# Small reads of a large program caused takeovers

- **Found by** a model tester of stress: `stress/small_reads_of_large_program_cause_takeovers`.
- **How it showed.** Clients read two DINTs that lie 4 MB apart. The lane was late, and its controllers were taken over again and again.
- **Cause.** The lane copied everything from the first tag to the last.
- **Fix.** It copies only the tags, which are at most 256 KB.
- **Test.** `OnceTest.AReadCopiesNothingBetweenItsTags`.
- **Cost.** None.
