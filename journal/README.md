# The decisions that still bind

Each file here is one decision: the problem, every option that was tried with its numbers, and what failed. A file tells how things stood when it was written. [The manual](../docs/README.md) says how they stand today. Read these before you change the part that they name.

| Part | Decision | Read |
|---|---|---|
| The whole | Hot standby by scans, where the controller's own I/O decides who owns it | [Prior art](prior-art.md), [ownership](ownership.md), [its model](model.md) |
| | Two standbys, either of which clears a scan | [Three copies](three-copies.md), [the attempts to break it](three-copies-proof.md), [two rooms](two-rooms.md) |
| | The protocol has no thread, socket or clock, so that it can be simulated | [The simulator](simulator.md) |
| Timing | A scan runs ahead of its outputs, and a standby sends them | [Lead](lead.md), [who releases](who-releases.md), [a second sender](second-sender.md) |
| | One detector tests its own paths before it blames a partner | [Detector](detector.md), [suspicion](suspicion.md), [late claims](late-claims.md), [lanes' stalls](lane-stalls.md) |
| | A late plant does no more work than a punctual one | [Recovery](recovery.md), [storms](storms.md), [amplified storms](amplified-storms.md), [a head start](head-start.md) |
| | The tail is in stalls, and not in deaths | [Where the time goes](where-the-time-goes.md) |
| Cost | A program marks the lines that it writes, and only those are compared and sent | [One image](compiler-memory.md), [the roofline](scan-roofline.md), [the kernel's share](transport.md), [huge pages](huge-pages.md), [the figures](figures-0.8.0.md) |
| | A thread that has compiled a large program stays, to give its memory back | [A host's memory](where-a-hosts-memory-is.md) |
| | The log stores no zeros, and a removed controller's image lies in a file of its own | [What the log leaves out](what-the-log-leaves-out.md) |
| | A calm controller with no couplers probes neither itself nor its tie-breaker | [Needless probes](needless-probes.md) |
| Scale | Crowded hosts pin their own lanes, and a slow lane wakes for all its copies at once | [300 hosts](three-hundred-hosts.md), [30 machines](thirty-machines.md) |
| Deploys | A pull merges only what is certain | [Certain merges](certain-merges.md) |
| | What the fixes of 0.9.0 cost, and the checks that failed | [Checks](checks-0.9.0.md), [the interfaces](interfaces-0.9.0.md) |
| Upgrades | Hosts roll one at a time, and a commit turns new behaviour on | [Levels](levels.md), [taking turns](taking-turns.md) |
| Programs | Programs become C, which is compiled once and shipped | [The back end](compiler-back-end.md), [shipping code](shipping-code.md) |
| | A vendor's meaning comes from a recording or a manual, and never from a guess | [Recorded results](recorded-results.md), [vendors' files](vendor-files.md) |
| | A survey is the compiler going on past its errors, and a stand-in is an ordinary file | [The survey](survey.md) |
| | Fault routines run in place of the instruction, links carry messages, and code that nothing calls needs no support | [Real machines' projects](real-projects.md) |
| | A program changes between two scans, and each value is carried, read afresh or asked about | [Online change](online-change.md), [values after a change](values-after-a-change.md) |
| | A slow task runs in slices of counted work, on shared variables | [Task slices](task-slices.md) |
| | Deploys, backups, restores and shutdowns wait between runs, and keep the same values | [One barrier](run-barrier.md), [one carry](one-carry.md) |
| | An axis is a variable, and its position is a function of the time | [Motion](motion.md) |
| | A setpoint is taken only if the axis can stop from it, and the host tells an axis of each break | [Limits and breaks](motion-limits-and-breaks.md) |
| | A Logix fault routine runs where the real statements would fault, and its writes stay | [Logix faults](logix-faults.md) |
| Disks | Every log is doubted, and a start needs proof of the last run | [The disk](disk.md), [doubted disks](doubted-disks.md), [runs](runs.md), [a missing server](one-missing-server.md) |
| Deploys | Revisions are signed, and a deploy succeeds only with proof | [Rollout](rollout.md), [proof of a deploy](proof-of-a-deploy.md) |
| | A plant has one line of revisions, which a recovery goes on with | [One line](one-line-of-revisions.md) |
| | Seats are taken away only through a running controller | [Seats](seats-change-live.md) |
| | A primary changes its members, one at a time | [Members](members.md) |
| | Holds, shutdowns and starts count only members, and files say whose they are | [Only members count](only-members-count.md) |
| | A period, like every setting, is part of an edition, and a run is known by its first | [Live settings](live-settings.md) |
| | A receiver waits for its new links, and a sender keeps its offers | [Live links](live-links.md) |
| | A new stream of a link sends what has changed, and the receiver checks the result | [Links through changes](links-through-changes.md) |
| | A transfer is judged by its progress | [Full packets](full-packets.md) |
| | Hosts amend the seats of a controller whose host is gone | [Healing](healing.md) |
| Stock devices | The primary drives them under a lease | [The lease](lease.md), [EtherNet/IP](ethernet-ip.md), [the cyclic path](cyclic-path.md), [a plant of them](stock-plant.md), [its storm](stock-storm.md), [two standbys](two-standbys-for-devices.md), [a death's gap](adapters-gap.md), [a deaf primary](deaf-primary.md), [tests of the way](tests-of-the-way.md), [standbys that hear](overheard-inputs.md), [what has no fix](devices-without-a-fix.md) |
| | "In service", "fresh" and "safe" each need a round trip | [Round trips](round-trips.md) |
| | A stop owes safe values until the device has them | [Safe values](safe-values-are-owed.md) |
| | A successor carries a PROFINET connection on under its MAC address | [PROFINET](profinet.md), [its simulated stations and GSDML](profinet-tools.md) |
| Clients | A call happens once, and only hosts make its id | [Calls](calls.md), [ids](ids.md), [the order of changes](order-of-changes.md) |
| | A pulse is a property of its tag, and panels have one rule for conflicts | [Presses](presses.md), [panels](panel-conflicts.md) |
| | A stop refuses the starts that were sent before it, and presses are a list in the ledger | [One order of commands](one-order-of-commands.md) |
| | A subscription holds a whole plant, and exposed tags may be patterns | [Many tags](many-tags.md) |
| | The status says only what it has evidence for | [Proven status](proven-status.md) |
| | One place calls outputs safe, and the real primary has the last word in the history | [True reports](true-reports.md) |
| | A full network gets less work, not more | [Crowding](crowding.md) |
| Tests | Every scan is checked against a reference run, and again from outside | [The checker](checker.md), [simulated devices](device-simulator.md), [the audit](audit.md) |
| | Tests wait for conditions, and CI starves no plant | [Steady tests](steady-tests.md), [CI in phases](ci-in-phases.md), [tests that changed](changed-tests.md) |

[The index of bugs](bugs/README.md) lists each bug by state and area, and [one page](found-scripts-0.8.0.md) traces the testers' scripts that do not pass. The `.patch` files are designs that were built and measured, and lost to another.
