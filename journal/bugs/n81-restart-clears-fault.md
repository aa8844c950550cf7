# A restart cleared a fault

- **Found by** model testers of the disks and of clients' histories: `disks/faulted_controller_runs_after_restart`, `history/restart_clears_fault_and_drives_outputs`.
- **How it showed.** A faulted controller drove its outputs after a clean start, or after `resume --lost`.
- **Cause.** A start took the operator's stop from the stored ledger, and not the fault.
- **Fix.** It takes both. The fault's place is kept only under the same program.
- **Test.** `Fault.ItOutlastsACleanStartAndAResumeOfTheLostController`.
- **Cost.** A controller that is both lost and faulted needs two resumes.
