# A start that never ran left controllers lost (KB16)

- **Found by** model testers of the disks, of clients' histories and of stress: `history/stop_during_start_loses_controllers`, `disks/stop_during_start_needs_resume`, `disks/interrupted_start_needs_resume`, `stress/stall_during_slow_start_needs_resume`, `history/host_dies_during_plant_start`.
- **How it showed.** After SIGTERM, a kill, a stall or slow disks during a start, controllers waited for a resume.
- **Cause.** A start was on other disks, and only its seat's memory knew that it never ran, and only for the last attempt. Slow disks made it try again every 2 s.
- **Fix.** An abandoned start is stored, and covers that seat's earlier ones. A stopping host abandons its start before it counts as empty. A start waits for as long as seats answer. A killed starter is excused if all other seats have been up and idle since, for which nobody stores the state before the first scan, and an owner stores it before it scans alone.
- **Test.** `InterruptedStart.*`. With the record taken out, `boot` fails in 124 of 600 histories.
- **Cost.** A first scan with no standby waits for one sync. A power cut during a start still needs a resume, as any power cut does.
- **What failed.** A second record, written just before the first scan, would only have moved the window. A resume that went on after its request had timed out failed three histories: it restored an old state when nobody was asking any more. It now ends with its request, which has 6 s.
- **Open.** A host that dies between the pairing of a standby and the first scan that has voters, which is a period or two, still leaves the controller `lost`. With no voters no copy can win a claim.
  `host_dies_during_plant_start` shows it in some runs, and `KnownBugFirstScan` always. Tried, and taken out again: probing the couplers at the launch, and letting a starter that is stuck before any scan abandon its start.
  Three runs of 18 kills each still failed, because a silent member keeps the first scan from admitting voters. Next: put the voters into the state that the run starts from, before any standby is paired.
