# A disk from before a rebuild ended the live run

- **Found by** a model tester of the disks: `disks/old_disk_undoes_rebuilt_plant`.
- **How it showed.** The good hosts dropped their copies, and the old values came back over a confirmed write.
- **Cause.** As [N3](n3-former-host-brings-back-old-run.md).
- **Fix.** Births. At a cold start, states of two births are `lost`. A resume takes the later birth [if most seats know it](foreign-disk-wins-a-resume.md), names the hosts whose states it passes over, and those are set aside.
- **Test.** `ForeignDisk.ItIsSetAsideAndDisturbsNoRun`, `ForeignDisk.AtAColdStartItNeedsAResume`.
- **Cost.** As N3. All first runs begun by 0.4.0 or earlier share birth 0, so two of those cannot be told apart: nothing that they stored says which is which.
