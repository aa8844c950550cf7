# Copies of the revisions passed for a shared folder

- **Found by** a model tester of the fixes to backups, with `rebuilt_plant_cannot_deploy`.
- **How it showed.** A plant that had `revisions` on a mount was rebuilt from a backup. The next deploy was recorded on one machine, took effect nowhere, and could not be rolled back.
- **Cause.** The backup [names its own copy](backup-names-old-places.md), and the test for a shared folder was skipped if every host had the newest revision.
- **Fix.** A deploy that changes something always makes the test. It is refused before anything is recorded, and says what to do. The manual's steps for a rebuild name the move to the mount.
- **Test.** `test_a_copy_of_the_revisions_does_not_pass_for_the_shared_folder`.
- **Cost.** One more request to each host in a deploy without etcd.
