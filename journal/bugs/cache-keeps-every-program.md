# Cache keeps every program

- **Ids.** stress 12
- **State.** Fixed.
- **Found by** a model tester of crashes and growth.
- **How it showed.** The cache keeps every program that was ever compiled, at up to 180 KB for each deploy.
- **Cause.** Nothing deleted any.
- **Fix.** Whoever adds a program first deletes the least recently used ones beyond 256 MB, unless a process has them loaded. To delete what no kept revision uses was weighed and not built: plants may share a cache, `vplc check` fills it with no revision at all, and a host knows only its own share of the programs.
- **Tests.** `Files.TheCacheLetsGoOfTheOldestProgramsThatNobodyHasLoaded`, and `test_the_cache_lets_go_of_old_programs` in tests/open/test_growth.py.
