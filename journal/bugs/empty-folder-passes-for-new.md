# A replacement that is set up as new can lose a deploy

- **Ids.** J1
- **State.** Fixed.
- **Found by** a model's review of the stated limits.
- **How it showed.** After a wrong `setup --new` while the other servers were off, the empty member of etcd made a majority with one that had missed the last deploy.
- **Cause.** Setup takes the operator's word, and the member returns under its old id with no log.
- **Fixed.** Any member but the first refuses `--new` unless another's port is open. `test_the_page_gives_a_plant_that_deploys_and_outlives_its_machines` tries it with the cables out.
- **Fix for the first member.** It hears the same silence in a new or rebuilt plant, so it cannot refuse. It draws a random token, from which etcd works out all ids, so the old members ignore it. Later members read the token from the name under which a running one lists their place, and refuse if that place has been taken before. `--replace` sees that the others list another id, and joins them.
- **Wrong guesses.** A cluster of one would confirm deploys beside the real one. etcd's port for members offers HTTP/2, but gives its list only in HTTP/1.1.
- **Fix for the data folder.** [Formatting vouches for nothing](../what-disks-prove.md#formatting) while any of a controller's disks survives. Formatting all of them is the way to rebuild it, and so is taken at its word.
- **Test.** `test_a_first_member_that_is_wrongly_called_new_outvotes_no_deploy` in `tests/e2e/install/test_etcd_members.py`. It compares the ids themselves, where the expected failure compared the settings.
- **Tests of the data folder.** `ForgetfulDisk.AnyOneThatSurvivesShowsThatAFirstRunBegan`, `ForgetfulDisk.AFormattedOneVouchesForNothingBesideOneThatKnowsOfAStart` and `spec/founding`.
