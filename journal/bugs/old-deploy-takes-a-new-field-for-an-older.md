# The deploy of 0.8.0 takes a newer field for an older one

- **Ids.** keeper 7
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** Before the commit, the deploy of 0.8.0 refused a new period, and advised upgrading a field that ran 0.9.0.
- **Cause.** A field showed only the sign of its own release, and that deploy looks only for the sign of 0.8.0.
- **Fix.** A field shows the signs of the earlier releases too.
- **Tests.** `test_the_release_deploys_a_period_beside_a_newer_field`.
