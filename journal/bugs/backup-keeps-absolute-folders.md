# A backup's description keeps absolute `keys`, `cache` and `data` paths

- **Found by** a model, from reading the code.
- **Ruled out.** Programs and revisions are redirected because the backup has copies of them. It has none of these three, which belong to each machine.
  With `data` redirected, a host whose disk is sound would start without its retained values, and perhaps on the wrong disk. The manual now says where the keys go.
- **Test.** `test_a_machines_own_folders_stay_where_they_are` rebuilds such a plant.
