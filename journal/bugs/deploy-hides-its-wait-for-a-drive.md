# A deploy that waits for a drive's quick stop fails with no reason

- **Ids.** sense 3
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A deploy moved an axis whose drive took 40 s for its quick stop. After 12 s it failed with only "did not confirm the call in time". The hosts made the change once the drive had stopped.
- **Cause.** The change [waits for that stop](rewired-axis-lets-its-drive-coast.md), and a host cannot say why a change has timed out.
- **Fix.** The command names that wait if one of its changes leaves a drive.
- **Tests.** `tests/open/cases/deploy_gives_no_reason_while_a_drive_stops.py`.
