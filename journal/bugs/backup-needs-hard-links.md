# A whole backup failed where hard links are refused

- **Found by** a model tester of the operator's tools: a lead, from reading the code.
- **How it showed.** With links refused as FAT does, `backup --all` saved only the values, and exited with 1.
- **Cause.** A revision's file is made by a link, so that two deploys cannot take one number.
- **Fix.** A copy of revisions, for which no deploy races, is renamed into place if the link fails.
- **Test.** `test_it_needs_no_hard_links`, with a seccomp filter. No real FAT file system was tried.
- **Cost.** None.
