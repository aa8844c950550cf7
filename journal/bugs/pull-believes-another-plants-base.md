# A pull believes the base of a bench or a rehearsal, and overwrites an edit

- **State.** Fixed.
- **Ids.** operator 20, operator 21.
- **Found by** a model tester.
- **How it showed.** In a plant whose first revisions were deleted, a pull replaced an edit that had been deployed only to a bench. A rehearsed upgrade left such a base in the folder.
- **Cause.** A base whose number was no longer stored was believed. The drill committed its copy of the plant as if from the folder.
- **Fix.** A base counts only if it is an ancestor of the newest revision, and a drill notes none.
- **Tests.** `test_the_base_of_a_bench_does_not_count_though_its_number_is_deleted` in `tests/e2e/deploy/test_pull_conflicts.py`, and `Drill` in `tests/released/upgrade_cases.py`.
