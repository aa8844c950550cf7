# A deploy fails if a stop or the hosts record a revision meanwhile

- **Ids.** None in the index.
- **State.** Fixed.
- **Found by** CI, in which `OldCommands.test_only_their_stops_count` failed once.
- **How it showed.** A deploy with no changes said "another deploy has recorded revision N meanwhile", though nobody else deployed.
- **Cause.** Hosts record a revision of their own a second or more after they have passed over one of release 0.8.0. A stop of a controller that does not run records one too, and so does the commit of an upgrade. The deploy took each for another's.
- **Fix.** A deploy that has recorded nothing begins anew if none of the newer revisions is a deploy's. All its checks are made again.
- **Tests.** `test_a_deploy_that_only_a_stop_has_overtaken_begins_anew_and_keeps_the_stop` in tests/e2e/deploy/test_deploy.py.
