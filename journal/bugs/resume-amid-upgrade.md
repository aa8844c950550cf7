# Amid an upgrade, a resume waited for a host that was up

- **Found by** a model tester of the operator's tools: `resume_amid_upgrade_needs_a_host_that_is_up`.
- **How it showed.** The power failed during a rolling upgrade, and the upgraded host came back with a torn or empty log. `vplc resume` said for good that it did not answer.
- **Cause.** Its reports had a trailer to say that its memory was not whole. A starter of release 0.4.0 drops such a message.
- **Fix.** It leaves that out for such a starter, once every seat has answered its own survey. While one is silent the starter still cannot read it, and so starts no old run on its word.
- **Test.** `ForgetfulDisk.AnOldStarterCanReadItsReportOnceEverySeatIsUp`.
- **Cost.** With all hosts up, a host of 0.4.0 that has the newest state decides by its own rules, which let two forgetful disks vouch.
