# `vplc check`, or a deploy that lost a race, deleted a key in use

- **Found by** model testers of deploys: `deploy/check_deletes_running_controllers_key`, `leads/losing_deploy_deletes_winners_key`.
- **How it showed.** The field could not restart, or the winner's new controller never ran.
- **Cause.** Each rewrote the field's file with only its own description's controllers.
- **Fix.** Keys are only added, under a lock, and those that are kept follow a rekey. A deploy removes others once its revision is in effect, if that is still the newest.
- **Test.** `OwnFiles.OnlyTheNewestRevisionRemovesAKey`, `test_only_a_deploy_removes_a_key`.
- **Cost.** A deploy that loses may leave a key that nothing uses.
