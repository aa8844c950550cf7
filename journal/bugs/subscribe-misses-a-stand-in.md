# `vplc subscribe` goes stale when a stand-in takes over

- **Ids.** scada 23
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** It had gaps of seconds, while the controller ran.
- **Cause.** It read the plant again only once a tag was stale.
- **Fix.** It asks two hosts each second for their amendments and revision, and reads the plant again if they have news.
- **Tests.** `test_a_subscriber_learns_of_a_stand_in_before_that_takes_over` in `tests/e2e/reshape/test_healing_troubles.py`.
