# A forced resume succeeded, and the program never ran

- **Found by** a model tester of the disks: `forced_resume_never_drives_couplers`.
- **How it showed.** After a power cut one host of three stayed dead, and another had a torn or copied log. `vplc resume --force` exited 0, but the couplers stayed safe and no write was confirmed.
- **Cause.** A seat notes a resume of its own birth as soon as it hears of it. The request to record it then seemed to bring nothing new, so the memory did not become whole, as it does at any other start. The owner never had its proof.
- **Fix.** A seat that is asked to record the resume that it has noted becomes whole.
- **Test.** `CopiedLog.AForcedResumeMakesItWhole`.
- **Cost.** One more record in such a log.
- **Not chosen.** To judge the request before noting it. A seat may have heard of the resume in another's report.
