# A pull says nothing of a corrected GSDML file

- **State.** Fixed.
- **Ids.** operator 24.
- **Found by** a model tester.
- **How it showed.** The pull moved the base, and the next deploy brought back a parameter that holds outputs.
- **Cause.** A whole file was left alone, whatever excerpt it gives.
- **Fix.** The pull makes that excerpt, and calls a difference a conflict.
- **Tests.** `VendorsFileTest` in `tests/e2e/deploy/test_pull_conflicts.py`.
