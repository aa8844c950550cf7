# A machine ran on a dead or removed interlock

- **Found by** model testers of the core and of the leads: `core/resume_after_fault_forgets_dead_link`, `core/link_valid_after_wait_for_standby`, `leads/removed_link_stays_valid`.
- **How it showed.** A motor ran on a sender's last TRUE: for good after a fault's resume, for a whole `watchdog` after a wait for a standby, and for good after a deploy removed the link.
- **Cause.** Three. The resume's patches cleared the link's note and state, so it passed for one that a deploy is adding. Periods with no scan were never added to the note's age.
  Only a present link wrote its flag, and the change carried the last value over.
- **Fix.** `Inflow::recall` reads notes and states before clients' writes. Ages go by `Copy::beat` ([N82](n82-timers-run-ahead.md)). `st::end_links` adds to the plan of a change that a removed link's flag is FALSE, and its variable has its substitute.
- **Test.** `Ageing.AFaultsResumeDoesNotForgetThatALinkIsDead`, `Ageing.ALinkIsNotValidAfterAWaitForAStandbyThatItsSenderDidNotOutlive`, `RemovedLink.LeavesItsFlagFalseAndItsVariableAtItsSubstitute`.
- **Cost.** A copy of 40 bytes for each sender in a scan. A removed link with no substitute leaves its last value, as an ordinary variable.
