# A variable that was no longer retained came back

- **Found by** model testers of the disks and deploys: `disks/no_longer_retained_still_comes_back`, `deploy/unretained_variable_survives_start`.
- **How it showed.** RETAIN was taken off so that a motor would not start, and it started.
- **Cause.** Only the old program's RETAIN counted.
- **Fix.** A start keeps what both programs retain.
- **Test.** `Identity.ARestartKeepsOnlyWhatBothProgramsRetain`.
