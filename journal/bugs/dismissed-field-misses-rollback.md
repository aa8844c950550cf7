# Open: a field that was told to let go misses the rollback

- **Found by** a model tester of the fixes to fields: `unremove`. For a removed controller it is a regression of [the hosts' notices](outdated-field-fights-for-device.md).
- **How it shows.** A field cannot read etcd. Its controller is removed, and the deploy is rolled back. The couplers stay silent, with their outputs safe, until the field restarts or reads etcd.
- **Cause.** `Bank::heed_notices` keeps `moved_by` until a revision outdates it. An owner sends notices only in reply to answers, and a segment with no coupler in service gives none.
- **Why the notices stay.** Without them the old field goes on writing to a device that another now drives.
- **Test.** `test_it_takes_that_device_back_after_a_rollback` is an expected failure.
- **To try next.** A notice that recalls a segment, and names its devices, since a later revision may use the address for others. No fix was tried.
