# A start that never ran left controllers lost (KB16)

- **Found by** model testers of the disks, of clients' histories and of stress: `history/stop_during_start_loses_controllers`, `disks/stop_during_start_needs_resume`, `disks/interrupted_start_needs_resume`, `stress/stall_during_slow_start_needs_resume`, `history/host_dies_during_plant_start`.
- **How it showed.** After SIGTERM, a kill, a stall or slow disks during a start, controllers waited for a resume.
- **Cause.** A start was on other disks, and only its seat's memory knew that it never ran, and only for the last attempt. Slow disks made it try again every 2 s.
- **Fix.** An abandoned start is stored, and covers that seat's earlier ones. A stopping host abandons its start before it counts as empty. A start waits for as long as seats answer. A killed starter is excused if all other seats have been up and idle since, for which nobody stores the state before the first scan, and an owner stores it before it scans alone.
- **Test.** `InterruptedStart.*`. With the record taken out, `boot` fails in 124 of 600 histories.
- **Cost.** A first scan with no standby waits for one sync. A power cut during a start still needs a resume, as any power cut does.
- **What failed.** A second record, written just before the first scan, would only have moved the window. A resume that went on after its request had timed out failed three histories: it restored an old state when nobody was asking any more. It now ends with its request, which has 6 s.

## A death before the first voters

- **How it showed.** A host died between the pairing of a standby and the first scan that had voters, and the controller was `lost`: `history/host_dies_during_plant_start`, in some runs.
- **Cause.** With no voters no copy can win a claim. The first scan had none, and a silent member kept the second from admitting any.
- **Fix.** The starter asks the couplers at its launch, and its first roster waits for no member. So a standby that holds a scan can take over.
  Until there is a roster, no rival has one either, and none can win. So a starter whose standby falls silent goes on in a new epoch, with no claim.
- **Test.** `FirstScan.*`, which kills each host after each datagram of a start, and `first-voters` in the model.
- **Cost.** One probe for each segment at a start. The program runs a period sooner.
- **What failed.** Asking the couplers early, with a stuck starter abandoning its start: a silent member still kept the voters out.
- A starter that dies before its first scan, with a torn log or before every seat has its start, still needs a resume. See [KB19](kb19-resume-with-no-copy-destroyed.md).
