# Every bug of the round's index

Models made the index at 72dfee02. Each state is that of the bug's own entry, and the worst where it has several.
An `open` bug was not reached, or is fixed only in part, and its entry says which. Bugs that were found later are in [the entries](bugs) alone.

Class A loses confirmed data, B gives a wrong output or value, C crashes, hangs or lets someone in, D says something false, E stops a line or refuses work, F breaks another promise, and G is a nuisance.

| State | Rows |
|---|---|
| fixed | 411 |
| open | 106 |
| outside the round | 7 |
| tried and failed | 3 |
| no fix is possible | 2 |

## The last checks

These ran on 56394d70, on a busy machine. The mends of held rings, of pulses and of references came later.

- **The testers' 442 scripts.** 405 passed, 33 showed a bug, and four could not set their case up. Of their controls, 440 passed and two could not set up.
  - Two of the 33 are of rows that count as fixed. That of diagnosis 17 reads another metric than the fix added. That of pilot 14 follows the old runbook, and still sees no alarm within its 5 s. [That is traced and mended](unproven-answers.md#scripts-that-no-longer-set-up).
  - The scripts of dataleads 7, devices 28 and diagnosis 31 could not set up, so only the project's own tests showed those fixes. The first and the last [pass once ported](unproven-answers.md#scripts-that-no-longer-set-up).
- **The 226 scripts of earlier releases.** 220 passed, and three could not set up. J28 and J64 showed, and one expects a sign to be guessed, which is now refused.
- **A model tester's record of clients' requests.** It had 302 faults, 68,989 confirmed writes and 170 resumes, with devices, two networks, power cuts, bad disks and changes of hosts. No write was lost, and no output was wrong.
  Its verdict was `broken`, for [a drained host that had a copy](bugs/drained-host-takes-a-copy.md). Its softer notes are not traced: eight needless MQTT deaths, four resumes that were needed, and one exit status. Three starts that the history lacked have [a likely cause](unproven-answers.md#events-that-vanished).
- **The packages** of a fresh clone passed `scripts/test-package` at 8d37f5d3, with an upgrade from 0.5.0.

## State

| Id | Class | State | Entries |
|---|---|---|---|
| J2 | A | fixed | [rebuild-hides-replacement](bugs/rebuild-hides-replacement.md) |
| dataleads 3 | A | fixed | [replacement-makes-two-majorities](bugs/replacement-makes-two-majorities.md) |
| dataleads 6 | A | fixed | [new-hosts-counted-as-disks](bugs/new-hosts-counted-as-disks.md) |
| dataleads 7 | A | fixed | [former-host-undoes-writes](bugs/former-host-undoes-writes.md) |
| dataleads 13 | A | fixed | [former-host-undoes-writes](bugs/former-host-undoes-writes.md) |
| dataleads 38 | A | fixed | [lost-revisions-forget-a-removal](bugs/lost-revisions-forget-a-removal.md) |
| deploy 1 | A | fixed | [former-host-undoes-writes](bugs/former-host-undoes-writes.md) |
| disks 1 | A | fixed | [given-up-values-overwritten](bugs/given-up-values-overwritten.md) |
| pilot 1 | A | fixed | [trial-of-a-backup-reaches-the-plant](bugs/trial-of-a-backup-reaches-the-plant.md) |
| pilot 2 | A | fixed | [dropped-data-option-brings-back-old-values](bugs/dropped-data-option-brings-back-old-values.md) |
| stress 1 | A | fixed | [clock-past-2116-spoils-the-log](bugs/clock-past-2116-spoils-the-log.md) |
| dataleads 1 | B | fixed | [relocation-leaves-two-primaries](bugs/relocation-leaves-two-primaries.md) |
| dataleads 2 | B | fixed | [relocation-leaves-two-primaries](bugs/relocation-leaves-two-primaries.md) |
| dataleads 20 | B | fixed | [restore-keeps-the-old-clock](bugs/restore-keeps-the-old-clock.md) |
| disks 2 | B | fixed | [foreign-disk-brings-more-than-its-log](bugs/foreign-disk-brings-more-than-its-log.md) |
| disks 4 | B | fixed | [restore-keeps-the-old-clock](bugs/restore-keeps-the-old-clock.md) |
| disks 5 | B | fixed | [restore-keeps-the-old-clock](bugs/restore-keeps-the-old-clock.md) |
| disks 7 | B | fixed | [restore-sets-unretained-member](bugs/restore-sets-unretained-member.md) |
| disks 8 | B | fixed | [restore-into-a-namesake](bugs/restore-into-a-namesake.md) |
| disks 15 | C | fixed | [foreign-disk-brings-more-than-its-log](bugs/foreign-disk-brings-more-than-its-log.md) |
| J1 | A | open | [empty-folder-passes-for-new](bugs/empty-folder-passes-for-new.md) |
| J3 | A | fixed | [upgraded-plant-has-no-id](bugs/upgraded-plant-has-no-id.md) |
| U1 | A | fixed | [survivor-confirms-on-one-disk](bugs/survivor-confirms-on-one-disk.md) |
| U2 | A | open | [two-disks-go-back](bugs/two-disks-go-back.md) |
| U3 | A | fixed | [up-formats-an-unmounted-volume](bugs/up-formats-an-unmounted-volume.md) |
| U4 | A | fixed | [upgraded-plant-has-no-id](bugs/upgraded-plant-has-no-id.md) |
| J14 | B | open | [cycles-fall-after-forgotten-resumes](bugs/cycles-fall-after-forgotten-resumes.md) |
| U16 | B | open | [cycles-fall-after-forgotten-resumes](bugs/cycles-fall-after-forgotten-resumes.md) |
| U22 | B | open | [old-backup-shifts-an-array](bugs/old-backup-shifts-an-array.md) |
| disks 6 | B | fixed | [fault-resume-forgets-lost-scans](bugs/fault-resume-forgets-lost-scans.md) |
| disks 9 | B | fixed | [restore-spoils-overlaid-values](bugs/restore-spoils-overlaid-values.md) |
| disks 10 | B | fixed | [restore-takes-other-types](bugs/restore-takes-other-types.md) |
| disks 14 | B | fixed | [flipped-bit-in-a-kept-revision](bugs/flipped-bit-in-a-kept-revision.md) |
| programs 29 | B | fixed | [logix-restore-starts-a-motor](bugs/logix-restore-starts-a-motor.md) |
| programs 31 | B | fixed | [restore-gives-two-active-steps](bugs/restore-gives-two-active-steps.md) |
| record 6 | B | fixed | [fault-resume-forgets-lost-scans](bugs/fault-resume-forgets-lost-scans.md) |
| dataleads 33 | C | fixed | [hung-disk-keeps-a-host-from-stopping](bugs/hung-disk-keeps-a-host-from-stopping.md) |
| disks 16 | C | fixed | [refused-backup-takes-memory](bugs/refused-backup-takes-memory.md) |
| U31 | D | fixed | [failed-shutdown-exits-with-0](bugs/failed-shutdown-exits-with-0.md) |
| disks 18 | D | fixed | [failed-shutdown-exits-with-0](bugs/failed-shutdown-exits-with-0.md) |
| disks 19 | D | fixed | [restore-on-one-disk-is-silent](bugs/restore-on-one-disk-is-silent.md) |
| record 17 | D | fixed | [given-up-values-overwritten](bugs/given-up-values-overwritten.md) |
| J33 | E | open | [needless-forced-resumes](bugs/needless-forced-resumes.md) |
| U35 | E | open | [staggered-stop-loses-controllers](bugs/staggered-stop-loses-controllers.md) |
| U38 | E | open | [clean-start-needs-every-host](bugs/clean-start-needs-every-host.md) |
| U41 | E | open | [rival-forced-resumes](bugs/rival-forced-resumes.md) |
| U43 | E | open | [needless-forced-resumes](bugs/needless-forced-resumes.md) |
| dataleads 8 | E | fixed | [relocation-leaves-two-primaries](bugs/relocation-leaves-two-primaries.md) |
| dataleads 11 | E | fixed | [new-hosts-counted-as-disks](bugs/new-hosts-counted-as-disks.md) |
| dataleads 27 | E | fixed | [deploy-beside-a-hung-disk](bugs/deploy-beside-a-hung-disk.md) |
| dataleads 39 | E | open | [refused-relocation-traps-a-controller](bugs/refused-relocation-traps-a-controller.md) |
| dataleads 40 | E | fixed | [closed-seat-blocks-restart](bugs/closed-seat-blocks-restart.md) |
| deploy 17 | E | fixed | [seat-catches-up-wrongly](bugs/seat-catches-up-wrongly.md) |
| disks 21 | E | fixed | [one-slow-disk-blocks-writes](bugs/one-slow-disk-blocks-writes.md) |
| disks 24 | E | fixed | [tag-named-true](bugs/tag-named-true.md) |
| ioleads 14 | E | fixed | [whole-images-confirm-no-write](bugs/whole-images-confirm-no-write.md) |
| record 9 | E | fixed | [one-slow-disk-blocks-writes](bugs/one-slow-disk-blocks-writes.md) |
| dataleads 32 | F | fixed | [cut-backup-stays](bugs/cut-backup-stays.md) |
| deploy 27 | F | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| disks 30 | F | fixed | [deleted-folder-gets-no-log](bugs/deleted-folder-gets-no-log.md) |
| disks 31 | F | fixed | [sluggish-disk-raises-no-alarm](bugs/sluggish-disk-raises-no-alarm.md) |
| disks 32 | F | open | [log-keeps-whole-images](bugs/log-keeps-whole-images.md) |
| stress 11 | F | open | [removed-controllers-stay-in-the-log](bugs/removed-controllers-stay-in-the-log.md) |

## Stops

| Id | Class | State | Entries |
|---|---|---|---|
| clients 1 | A | fixed | [abandoned-write-overwrites-later-one](bugs/abandoned-write-overwrites-later-one.md) |
| clients 8 | A | fixed | [abandoned-write-overwrites-later-one](bugs/abandoned-write-overwrites-later-one.md) |
| record 3 | A | fixed | [close-behind-a-lost-request](bugs/close-behind-a-lost-request.md) |
| record 11 | A | fixed | [close-behind-a-lost-request](bugs/close-behind-a-lost-request.md) |
| U12 | B | fixed | [stay-safe-after-a-clean-restart](bugs/stay-safe-after-a-clean-restart.md) |
| clients 2 | B | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| clients 3 | B | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| dataleads 4 | B | fixed | [run-outlives-its-rebuild](bugs/run-outlives-its-rebuild.md) |
| dataleads 5 | B | fixed | [resume-ends-a-stop](bugs/resume-ends-a-stop.md) |
| dataleads 21 | B | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| dataleads 22 | B | fixed | [abandoned-write-overwrites-later-one](bugs/abandoned-write-overwrites-later-one.md) |
| deploy 7 | B | fixed | [resume-ends-a-stop](bugs/resume-ends-a-stop.md) |
| deploy 11 | B | fixed | [return-at-a-standstill-runs](bugs/return-at-a-standstill-runs.md) |
| disks 11 | B | fixed | [resume-ends-a-stop](bugs/resume-ends-a-stop.md) |
| disks 12 | B | fixed | [return-at-a-standstill-runs](bugs/return-at-a-standstill-runs.md) |
| page 1 | B | fixed | [page-change-waits-in-frozen-host](bugs/page-change-waits-in-frozen-host.md) |
| record 1 | B | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| record 2 | B | fixed | [close-behind-a-lost-request](bugs/close-behind-a-lost-request.md) |
| record 4 | B | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| record 5 | B | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| J4 | B | fixed | [panel-start-after-another-stop](bugs/panel-start-after-another-stop.md) |
| J12 | B | open | [stop-on-one-disk](bugs/stop-on-one-disk.md) |
| U9 | B | open | [panel-setpoint-is-delayed](bugs/panel-setpoint-is-delayed.md) |
| U10 | B | fixed | [opcua-delayed-write](bugs/opcua-delayed-write.md) |
| U15 | B | open | [stop-on-one-disk](bugs/stop-on-one-disk.md) |
| clients 16 | B | fixed | [opcua-write-outlives-a-freeze](bugs/opcua-write-outlives-a-freeze.md) |
| dataleads 10 | B | fixed | [stopped-deploy-restarts-a-lost-machine](bugs/stopped-deploy-restarts-a-lost-machine.md) |
| dataleads 18 | B | fixed | [seat-catches-up-wrongly](bugs/seat-catches-up-wrongly.md) |
| dataleads 36 | B | fixed | [hold-lost-with-revisions](bugs/hold-lost-with-revisions.md) |
| deploy 10 | B | fixed | [hold-lost-with-revisions](bugs/hold-lost-with-revisions.md) |
| deploy 29 | B | fixed | [return-at-a-standstill-runs](bugs/return-at-a-standstill-runs.md) |
| deploy 36 | B | fixed | [hold-lost-with-revisions](bugs/hold-lost-with-revisions.md) |
| disks 3 | B | fixed | [hold-lost-with-revisions](bugs/hold-lost-with-revisions.md) |
| disks 13 | B | fixed | [hold-lost-with-revisions](bugs/hold-lost-with-revisions.md) |
| page 2 | B | fixed | [page-change-waits-in-frozen-host](bugs/page-change-waits-in-frozen-host.md) |
| page 8 | B | fixed | [page-change-waits-in-frozen-host](bugs/page-change-waits-in-frozen-host.md) |
| record 8 | C | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| J25 | D | open | [repeat-is-forgotten-soon](bugs/repeat-is-forgotten-soon.md) |
| J46 | D | fixed | [repeated-resume-lacks-flag](bugs/repeated-resume-lacks-flag.md) |
| disks 20 | D | fixed | [hold-hides-changed-lines](bugs/hold-hides-changed-lines.md) |
| page 7 | D | fixed | [page-hides-a-failed-stop](bugs/page-hides-a-failed-stop.md) |
| J34 | E | open | [stall-refuses-sound-commands](bugs/stall-refuses-sound-commands.md) |
| clients 19 | E | fixed | [panel-stop-is-refused](bugs/panel-stop-is-refused.md) |
| dataleads 31 | E | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| deploy 20 | E | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| diagnosis 24 | E | fixed | [panel-stop-is-refused](bugs/panel-stop-is-refused.md) |
| disks 23 | E | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| disks 26 | E | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| disks 28 | E | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| disks 29 | E | fixed | [hold-is-a-revision](bugs/hold-is-a-revision.md) |
| record 7 | E | fixed | [stop-is-held-up-or-refused](bugs/stop-is-held-up-or-refused.md) |
| ioleads 19 | F | fixed | [command-is-dated-late](bugs/command-is-dated-late.md) |
| specs 12 | F | fixed | [silent-name-server-holds-up-status](bugs/silent-name-server-holds-up-status.md) |

## Revisions

| Id | Class | State | Entries |
|---|---|---|---|
| dataleads 16 | B | fixed | [couplers-change-places](bugs/couplers-change-places.md) |
| dataleads 17 | B | fixed | [couplers-change-places](bugs/couplers-change-places.md) |
| deploy 3 | B | fixed | [couplers-change-places](bugs/couplers-change-places.md) |
| deploy 4 | B | fixed | [couplers-change-places](bugs/couplers-change-places.md) |
| deploy 5 | B | fixed | [couplers-change-places](bugs/couplers-change-places.md) |
| deploy 6 | B | fixed | [couplers-change-places](bugs/couplers-change-places.md) |
| deploy 9 | B | fixed | [rollback-undoes-the-wrong-deploy](bugs/rollback-undoes-the-wrong-deploy.md) |
| pilot 3 | B | fixed | [commands-go-by-an-old-description](bugs/commands-go-by-an-old-description.md) |
| U23 | C | fixed | [missing-mark-lets-any-revision-in](bugs/missing-mark-lets-any-revision-in.md) |
| J6 | B | open | [outdated-field-drops-outputs](bugs/outdated-field-drops-outputs.md), [two-fields-fight-without-end](bugs/two-fields-fight-without-end.md) |
| J13 | B | fixed | [failed-deploy-takes-effect-later](bugs/failed-deploy-takes-effect-later.md) |
| U5 | B | open | [outdated-field-drops-outputs](bugs/outdated-field-drops-outputs.md), [two-fields-fight-without-end](bugs/two-fields-fight-without-end.md) |
| U6 | B | open | [outdated-field-drops-outputs](bugs/outdated-field-drops-outputs.md), [stopped-field-drops-a-moved-motor](bugs/stopped-field-drops-a-moved-motor.md) |
| U14 | B | open | [outdated-field-drops-outputs](bugs/outdated-field-drops-outputs.md), [two-fields-fight-without-end](bugs/two-fields-fight-without-end.md) |
| dataleads 12 | B | fixed | [late-host-runs-a-replaced-line](bugs/late-host-runs-a-replaced-line.md) |
| dataleads 25 | B | fixed | [clocks-choose-between-revisions](bugs/clocks-choose-between-revisions.md) |
| dataleads 26 | B | fixed | [clocks-choose-between-revisions](bugs/clocks-choose-between-revisions.md) |
| deploy 8 | B | fixed | [rewired-map-keeps-an-old-address](bugs/rewired-map-keeps-an-old-address.md) |
| deploy 13 | B | fixed | [plants-share-a-cached-revision](bugs/plants-share-a-cached-revision.md) |
| deploy 14 | B | fixed | [stop-brings-back-an-old-program](bugs/stop-brings-back-an-old-program.md) |
| devices 6 | B | fixed | [moved-device-gets-two-controllers](bugs/moved-device-gets-two-controllers.md) |
| devices 23 | B | fixed | [move-by-second-address](bugs/move-by-second-address.md) |
| ioleads 5 | B | fixed | [moved-device-gets-two-controllers](bugs/moved-device-gets-two-controllers.md) |
| pilot 4 | B | fixed | [renamed-plant-keeps-its-old-program](bugs/renamed-plant-keeps-its-old-program.md) |
| pilot 16 | B | fixed | [old-files-replace-a-deployed-program](bugs/old-files-replace-a-deployed-program.md) |
| specs 3 | B | fixed | [renumbered-devices-swap-outputs](bugs/renumbered-devices-swap-outputs.md) |
| J16 | C | fixed | [old-revision-is-put-back](bugs/old-revision-is-put-back.md) |
| U24 | C | fixed | [old-revision-is-put-back](bugs/old-revision-is-put-back.md) |
| J21 | D | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| U30 | D | open | [stopped-deploy-and-late-etcd](bugs/stopped-deploy-and-late-etcd.md) |
| dataleads 30 | D | fixed | [rollback-undoes-the-wrong-deploy](bugs/rollback-undoes-the-wrong-deploy.md) |
| deploy 25 | D | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| deploy 30 | D | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| deploy 31 | D | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| deploy 32 | D | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| deploy 33 | D | fixed | [deleted-number-is-recorded-again](bugs/deleted-number-is-recorded-again.md) |
| pilot 9 | D | fixed | [tools-go-by-an-old-file](bugs/tools-go-by-an-old-file.md) |
| pilot 10 | D | fixed | [commands-go-by-an-old-description](bugs/commands-go-by-an-old-description.md) |
| pilot 11 | D | fixed | [commands-go-by-an-old-description](bugs/commands-go-by-an-old-description.md) |
| pilot 12 | D | fixed | [tools-go-by-an-old-file](bugs/tools-go-by-an-old-file.md) |
| record 14 | D | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| J55 | E | fixed | [restarted-field-leaves-a-leaving-coupler](bugs/restarted-field-leaves-a-leaving-coupler.md) |
| J63 | E | open | [vital-link-needs-a-stop](bugs/vital-link-needs-a-stop.md) |
| J64 | E | open | [number-of-hosts-needs-a-stop](bugs/number-of-hosts-needs-a-stop.md) |
| J65 | E | fixed | [move-to-a-field-ends-in-doubt](bugs/move-to-a-field-ends-in-doubt.md) |
| dataleads 9 | E | tried and failed | [field-takes-a-refused-revision](bugs/field-takes-a-refused-revision.md) |
| dataleads 28 | E | fixed | [deploy-accepts-what-does-not-work](bugs/deploy-accepts-what-does-not-work.md) |
| dataleads 29 | E | fixed | [deploy-accepts-what-does-not-work](bugs/deploy-accepts-what-does-not-work.md) |
| dataleads 35 | E | fixed | [tools-go-by-an-old-file](bugs/tools-go-by-an-old-file.md) |
| dataleads 37 | E | fixed | [plants-share-a-cached-revision](bugs/plants-share-a-cached-revision.md) |
| dataleads 41 | E | fixed | [deploy-accepts-what-does-not-work](bugs/deploy-accepts-what-does-not-work.md) |
| deploy 15 | E | fixed | [deploy-accepts-what-does-not-work](bugs/deploy-accepts-what-does-not-work.md) |
| deploy 16 | E | open | [controller-of-a-new-host-does-not-start](bugs/controller-of-a-new-host-does-not-start.md) |
| deploy 18 | E | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| deploy 19 | E | fixed | [tools-go-by-an-old-file](bugs/tools-go-by-an-old-file.md) |
| deploy 21 | E | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| deploy 22 | E | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| devices 5 | E | fixed | [removed-coupler-refuses-a-start](bugs/removed-coupler-refuses-a-start.md) |
| disks 22 | E | open | [one-program-keeps-a-host-off](bugs/one-program-keeps-a-host-off.md) |
| disks 25 | E | open | [one-program-keeps-a-host-off](bugs/one-program-keeps-a-host-off.md) |
| disks 27 | E | fixed | [code-is-signed-for-a-folders-name](bugs/code-is-signed-for-a-folders-name.md) |
| ioleads 12 | E | fixed | [removed-coupler-refuses-a-start](bugs/removed-coupler-refuses-a-start.md) |
| pilot 5 | E | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| pilot 7 | E | fixed | [tools-go-by-an-old-file](bugs/tools-go-by-an-old-file.md) |
| pilot 8 | E | fixed | [lost-revisions-move-seats](bugs/lost-revisions-move-seats.md) |
| record 13 | E | fixed | [deploy-answers-falsely](bugs/deploy-answers-falsely.md) |
| specs 13 | E | fixed | [etcd-stays-full-or-is-shared](bugs/etcd-stays-full-or-is-shared.md) |
| specs 17 | E | fixed | [etcd-stays-full-or-is-shared](bugs/etcd-stays-full-or-is-shared.md) |
| deploy 23 | F | open | [added-controller-shares-a-slow-lane](bugs/added-controller-shares-a-slow-lane.md) |
| deploy 24 | F | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| deploy 26 | F | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |
| deploy 28 | F | fixed | [deploy-accepts-what-does-not-work](bugs/deploy-accepts-what-does-not-work.md) |
| deploy 35 | F | fixed | [deploy-accepts-what-does-not-work](bugs/deploy-accepts-what-does-not-work.md) |
| pilot 14 | F | fixed | [setup-leaves-etcd-short](bugs/setup-leaves-etcd-short.md) |

## Devices

| Id | Class | State | Entries |
|---|---|---|---|
| devices 1 | B | fixed | [shutdown-in-turn-leaves-devices-on](bugs/shutdown-in-turn-leaves-devices-on.md) |
| devices 2 | B | fixed | [shutdown-leaves-slow-devices-on](bugs/shutdown-leaves-slow-devices-on.md) |
| devices 3 | B | fixed | [overruns-leave-devices-on](bugs/overruns-leave-devices-on.md) |
| devices 4 | B | fixed | [field-invents-a-pulse](bugs/field-invents-a-pulse.md) |
| devices 8 | B | fixed | [program-runs-without-a-new-device](bugs/program-runs-without-a-new-device.md) |
| devices 9 | B | fixed | [program-runs-without-a-new-device](bugs/program-runs-without-a-new-device.md) |
| devices 10 | B | fixed | [removed-device-is-left-on](bugs/removed-device-is-left-on.md) |
| ioleads 2 | B | fixed | [rebooted-device-is-not-locked](bugs/rebooted-device-is-not-locked.md) |
| specs 1 | B | fixed | [program-runs-without-a-new-device](bugs/program-runs-without-a-new-device.md) |
| specs 2 | B | fixed | [shutdown-leaves-slow-devices-on](bugs/shutdown-leaves-slow-devices-on.md) |
| J5 | B | no fix is possible | [held-request-lands-after-a-newer-one](bugs/held-request-lands-after-a-newer-one.md) |
| U7 | B | open | [paused-machine-writes-old-outputs](bugs/paused-machine-writes-old-outputs.md) |
| U8 | B | no fix is possible | [held-request-lands-after-a-newer-one](bugs/held-request-lands-after-a-newer-one.md) |
| U13 | B | open | [device-without-a-watchdog-stays-on](bugs/device-without-a-watchdog-stays-on.md) |
| U21 | B | open | [takeover-loses-a-devices-pulse](bugs/takeover-loses-a-devices-pulse.md) |
| devices 7 | B | fixed | [device-is-read-before-its-setup](bugs/device-is-read-before-its-setup.md) |
| devices 11 | B | fixed | [wait-for-standby-leaves-devices-on](bugs/wait-for-standby-leaves-devices-on.md) |
| devices 12 | B | fixed | [failure-in-a-drain-locks-nothing](bugs/failure-in-a-drain-locks-nothing.md) |
| devices 13 | B | fixed | [late-reset-releases-a-device](bugs/late-reset-releases-a-device.md) |
| devices 14 | B | fixed | [field-starves-a-blinking-device](bugs/field-starves-a-blinking-device.md) |
| devices 15 | B | fixed | [filter-is-not-renewed](bugs/filter-is-not-renewed.md) |
| devices 29 | B | fixed | [old-output-waits-in-the-hosts-queue](bugs/old-output-waits-in-the-hosts-queue.md) |
| ioleads 3 | B | fixed | [device-is-read-before-its-setup](bugs/device-is-read-before-its-setup.md) |
| ioleads 4 | B | fixed | [filter-is-not-renewed](bugs/filter-is-not-renewed.md) |
| ioleads 6 | B | fixed | [joining-device-keeps-its-first-address](bugs/joining-device-keeps-its-first-address.md) |
| ioleads 7 | B | fixed | [late-reset-releases-a-device](bugs/late-reset-releases-a-device.md) |
| specs 4 | B | fixed | [successor-ignores-idle-inputs](bugs/successor-ignores-idle-inputs.md) |
| specs 16 | B | fixed | [filter-is-not-renewed](bugs/filter-is-not-renewed.md) |
| J23 | D | fixed | [holding-adapter-is-called-safe](bugs/holding-adapter-is-called-safe.md) |
| U28 | D | open | [adapters-outputs-are-unproven](bugs/adapters-outputs-are-unproven.md), [holding-adapter-is-called-safe](bugs/holding-adapter-is-called-safe.md) |
| devices 22 | D | fixed | [device-alarm-lacks-cause-or-name](bugs/device-alarm-lacks-cause-or-name.md) |
| devices 27 | D | fixed | [dead-device-is-blamed-on-hosts](bugs/dead-device-is-blamed-on-hosts.md) |
| devices 28 | D | fixed | [device-alarm-lacks-cause-or-name](bugs/device-alarm-lacks-cause-or-name.md) |
| ioleads 16 | D | open | [standby-without-adapter-inputs](bugs/standby-without-adapter-inputs.md) |
| ioleads 18 | D | fixed | [field-hides-a-devices-trip](bugs/field-hides-a-devices-trip.md) |
| specs 5 | D | fixed | [slower-adapter-is-called-safe](bugs/slower-adapter-is-called-safe.md) |
| specs 6 | D | fixed | [outputs-ignore-the-adapters-port](bugs/outputs-ignore-the-adapters-port.md) |
| J27 | E | fixed | [lost-request-trips-on-older-kernels](bugs/lost-request-trips-on-older-kernels.md) |
| J29 | E | open | [many-devices-trip-with-no-fault](bugs/many-devices-trip-with-no-fault.md) |
| J32 | E | fixed | [changes-of-primary-use-up-a-watchdog](bugs/changes-of-primary-use-up-a-watchdog.md) |
| J59 | E | open | [lossy-host-stops-devices](bugs/lossy-host-stops-devices.md) |
| U34 | E | fixed | [lost-request-trips-on-older-kernels](bugs/lost-request-trips-on-older-kernels.md) |
| U39 | E | open | [hosts-own-address-trips-adapters](bugs/hosts-own-address-trips-adapters.md) |
| U42 | E | open | [many-dead-units-trip-a-neighbour](bugs/many-dead-units-trip-a-neighbour.md) |
| devices 16 | E | fixed | [test-connections-race](bugs/test-connections-race.md) |
| devices 17 | E | open | [long-setup-trips-a-device](bugs/long-setup-trips-a-device.md) |
| devices 18 | E | fixed | [lost-handshake-trips-a-gateway](bugs/lost-handshake-trips-a-gateway.md) |
| devices 19 | E | fixed | [joining-device-keeps-its-first-address](bugs/joining-device-keeps-its-first-address.md) |
| devices 24 | E | fixed | [dead-unit-trips-neighbours-in-a-handover](bugs/dead-unit-trips-neighbours-in-a-handover.md) |
| devices 25 | E | fixed | [slow-device-cannot-be-added](bugs/slow-device-cannot-be-added.md) |
| devices 26 | E | fixed | [slow-controller-stays-cut-off](bugs/slow-controller-stays-cut-off.md) |
| ioleads 9 | E | open | [cut-off-standby-takes-the-devices](bugs/cut-off-standby-takes-the-devices.md) |
| ioleads 13 | E | fixed | [split-answers-wait-for-an-ack](bugs/split-answers-wait-for-an-ack.md) |
| ioleads 17 | E | fixed | [lost-forward-open-costs-seconds](bugs/lost-forward-open-costs-seconds.md) |
| specs 7 | E | fixed | [routing-rules-are-not-renewed](bugs/routing-rules-are-not-renewed.md) |
| specs 8 | E | fixed | [lost-input-trips-an-adapter](bugs/lost-input-trips-an-adapter.md) |
| specs 9 | E | fixed | [busy-port-stalls-other-devices](bugs/busy-port-stalls-other-devices.md) |
| specs 10 | E | fixed | [dead-connection-is-awaited](bugs/dead-connection-is-awaited.md) |
| specs 11 | E | fixed | [removed-adapter-blocks-its-return](bugs/removed-adapter-blocks-its-return.md) |
| J35 | F | open | [stall-adds-to-a-devices-pause](bugs/stall-adds-to-a-devices-pause.md) |
| J67 | F | open | [stall-adds-to-a-devices-pause](bugs/stall-adds-to-a-devices-pause.md) |
| J68 | F | open | [stall-adds-to-a-devices-pause](bugs/stall-adds-to-a-devices-pause.md) |
| J69 | F | fixed | [fields-device-pauses-after-a-trip](bugs/fields-device-pauses-after-a-trip.md) |
| U44 | F | open | [devices-pause-for-three-periods](bugs/devices-pause-for-three-periods.md) |
| devices 20 | F | fixed | [short-wait-drops-a-devices-pulse](bugs/short-wait-drops-a-devices-pulse.md) |
| devices 21 | F | fixed | [slow-neighbour-delays-a-handover](bugs/slow-neighbour-delays-a-handover.md) |
| specs 15 | F | fixed | [eds-indirect-members-get-wrong-size](bugs/eds-indirect-members-get-wrong-size.md) |
| specs 18 | F | fixed | [hosts-twin-passes-as-originator](bugs/hosts-twin-passes-as-originator.md) |

## Changes

| Id | Class | State | Entries |
|---|---|---|---|
| dataleads 14 | A | fixed | [start-drops-what-lost-its-retain](bugs/start-drops-what-lost-its-retain.md) |
| deploy 2 | A | fixed | [start-drops-what-lost-its-retain](bugs/start-drops-what-lost-its-retain.md) |
| programs 2 | A | fixed | [id-misses-retention-and-aliases](bugs/id-misses-retention-and-aliases.md) |
| programs 3 | A | fixed | [first-address-covers-a-retained-value](bugs/first-address-covers-a-retained-value.md) |
| programs 4 | A | fixed | [new-logix-program-gets-a-first-scan](bugs/new-logix-program-gets-a-first-scan.md) |
| programs 5 | A | fixed | [pointer-follows-by-type-name](bugs/pointer-follows-by-type-name.md) |
| programs 6 | A | fixed | [enumeration-shifts-an-array](bugs/enumeration-shifts-an-array.md) |
| programs 7 | A | fixed | [logix-bytes-between-members](bugs/logix-bytes-between-members.md) |
| programs 8 | A | fixed | [conversion-of-an-unchanged-value](bugs/conversion-of-an-unchanged-value.md) |
| programs 9 | A | fixed | [conversion-of-an-unchanged-value](bugs/conversion-of-an-unchanged-value.md) |
| clients 4 | B | fixed | [force-misses-wired-bits](bugs/force-misses-wired-bits.md) |
| programs 10 | B | fixed | [hidden-state-goes-by-order](bugs/hidden-state-goes-by-order.md) |
| programs 11 | B | fixed | [hidden-state-goes-by-order](bugs/hidden-state-goes-by-order.md) |
| programs 13 | B | fixed | [hidden-state-goes-by-order](bugs/hidden-state-goes-by-order.md) |
| programs 14 | B | fixed | [logix-program-inherits-tags](bugs/logix-program-inherits-tags.md) |
| programs 15 | B | fixed | [one-name-for-two-variables](bugs/one-name-for-two-variables.md) |
| programs 27 | B | fixed | [new-global-takes-a-short-name](bugs/new-global-takes-a-short-name.md) |
| programs 1 | C | fixed | [one-name-for-two-variables](bugs/one-name-for-two-variables.md) |
| clients 9 | B | fixed | [write-clears-a-neighbour-in-a-gap](bugs/write-clears-a-neighbour-in-a-gap.md) |
| dataleads 19 | B | fixed | [hidden-flag-lacks-its-variables-retention](bugs/hidden-flag-lacks-its-variables-retention.md) |
| deploy 12 | B | fixed | [address-in-an-integer](bugs/address-in-an-integer.md) |
| programs 12 | B | fixed | [hidden-state-goes-by-order](bugs/hidden-state-goes-by-order.md) |
| programs 16 | B | fixed | [change-strands-a-stored-action](bugs/change-strands-a-stored-action.md) |
| programs 17 | B | fixed | [change-strands-a-stored-action](bugs/change-strands-a-stored-action.md) |
| programs 18 | B | fixed | [last-association-leaves-its-variable-on](bugs/last-association-leaves-its-variable-on.md), [moved-action-stays-on](bugs/moved-action-stays-on.md) |
| programs 19 | B | fixed | [moved-input-keeps-its-value](bugs/moved-input-keeps-its-value.md) |
| programs 20 | B | fixed | [removed-output-stays-on](bugs/removed-output-stays-on.md) |
| programs 21 | B | fixed | [conversion-of-an-unchanged-value](bugs/conversion-of-an-unchanged-value.md) |
| programs 22 | B | fixed | [unrelated-block-inherits-state](bugs/unrelated-block-inherits-state.md) |
| programs 23 | B | fixed | [pointer-copied-though-its-target-moved](bugs/pointer-copied-though-its-target-moved.md) |
| programs 24 | B | fixed | [added-task-resets-a-program](bugs/added-task-resets-a-program.md) |
| programs 25 | B | fixed | [changed-set-up-loses-its-write](bugs/changed-set-up-loses-its-write.md) |
| programs 26 | B | fixed | [hidden-state-goes-by-order](bugs/hidden-state-goes-by-order.md) |
| programs 51 | B | fixed | [pointer-copied-though-its-target-moved](bugs/pointer-copied-though-its-target-moved.md) |
| programs 42 | C | fixed | [carry-plans-each-element](bugs/carry-plans-each-element.md) |
| programs 43 | C | fixed | [carry-plans-each-element](bugs/carry-plans-each-element.md) |
| programs 44 | C | fixed | [carry-plans-each-element](bugs/carry-plans-each-element.md) |
| clients 7 | D | fixed | [silent-input-is-held](bugs/silent-input-is-held.md) |
| programs 30 | D | fixed | [force-misses-wired-bits](bugs/force-misses-wired-bits.md) |
| programs 49 | D | fixed | [id-misses-retention-and-aliases](bugs/id-misses-retention-and-aliases.md) |
| J62 | E | open | [initial-refused-though-unread](bugs/initial-refused-though-unread.md) |
| programs 33 | E | fixed | [pointer-follows-by-type-name](bugs/pointer-follows-by-type-name.md) |
| programs 34 | E | fixed | [hidden-flag-lacks-its-variables-retention](bugs/hidden-flag-lacks-its-variables-retention.md) |
| programs 35 | E | fixed | [hidden-flag-lacks-its-variables-retention](bugs/hidden-flag-lacks-its-variables-retention.md) |
| programs 36 | E | fixed | [shortened-logix-string](bugs/shortened-logix-string.md) |
| programs 37 | E | fixed | [file-name-spoils-a-tag](bugs/file-name-spoils-a-tag.md) |
| programs 38 | E | fixed | [faulted-step-blocks-a-rollback](bugs/faulted-step-blocks-a-rollback.md) |
| programs 39 | E | fixed | [hidden-state-goes-by-order](bugs/hidden-state-goes-by-order.md) |
| programs 40 | E | fixed | [long-forced-name-blocks-a-deploy](bugs/long-forced-name-blocks-a-deploy.md) |
| programs 47 | F | open | [changed-task-waits-too-long](bugs/changed-task-waits-too-long.md) |

## Meanings

| Id | Class | State | Entries |
|---|---|---|---|
| dataleads 15 | A | fixed | [retain-on-an-external](bugs/retain-on-an-external.md) |
| public 1 | A | fixed | [openplc-flag-is-dropped](bugs/openplc-flag-is-dropped.md) |
| programs 28 | B | fixed | [inhibited-task-is-not-prescanned](bugs/inhibited-task-is-not-prescanned.md) |
| public 2 | B | fixed | [openplc3-order-of-rungs](bugs/openplc3-order-of-rungs.md) |
| public 3 | B | fixed | [falling-edge-at-the-start](bugs/falling-edge-at-the-start.md) |
| public 7 | B | fixed | [exported-task-loses-its-interval](bugs/exported-task-loses-its-interval.md) |
| public 8 | B | fixed | [excluded-code-runs](bugs/excluded-code-runs.md) |
| J8 | B | fixed | [equal-reals-can-compare-as-unequal-after-arithmetic](bugs/equal-reals-can-compare-as-unequal-after-arithmetic.md) |
| J9 | B | open | [logix-pid-differs-from-some-saved-states](bugs/logix-pid-differs-from-some-saved-states.md) |
| J10 | B | open | [some-meanings-of-twincat-have-no-recording](bugs/some-meanings-of-twincat-have-no-recording.md) |
| J11 | B | open | [some-values-differ-from-beremizs](bugs/some-values-differ-from-beremizs.md) |
| U18 | B | fixed | [equal-reals-can-compare-as-unequal-after-arithmetic](bugs/equal-reals-can-compare-as-unequal-after-arithmetic.md) |
| U19 | B | open | [pasted-text-gets-the-standards-meanings](bugs/pasted-text-gets-the-standards-meanings.md) |
| U20 | B | fixed | [an-unwired-logix-input-keeps-its-saved-value](bugs/an-unwired-logix-input-keeps-its-saved-value.md) |
| programs 32 | B | fixed | [a-pid-integrates-the-pause-before-a-reset](bugs/a-pid-integrates-the-pause-before-a-reset.md) |
| public 4 | B | fixed | [openplcs-div-by-zero-faults-or-gives-infinity](bugs/openplcs-div-by-zero-faults-or-gives-infinity.md) |
| public 5 | B | fixed | [in-openplc-4-a-reset-coil-cuts-off-parallel-coils](bugs/in-openplc-4-a-reset-coil-cuts-off-parallel-coils.md) |
| public 6 | B | fixed | [in-openplc-4-a-second-block-reads-an-old-result](bugs/in-openplc-4-a-second-block-reads-an-old-result.md) |
| public 9 | B | fixed | [exported-interface-loses-its-base](bugs/exported-interface-loses-its-base.md) |
| public 11 | B | fixed | [frd-of-an-int-from-8000-up-is-wrong](bugs/frd-of-an-int-from-8000-up-is-wrong.md) |
| public 12 | B | fixed | [brk-acts-as-ret](bugs/brk-acts-as-ret.md) |
| public 13 | B | fixed | [the-prescan-repeats-a-subroutine-for-each-jsr](bugs/the-prescan-repeats-a-subroutine-for-each-jsr.md) |
| public 14 | B | fixed | [a-pointer-is-null-until-its-blocks-first-call](bugs/a-pointer-is-null-until-its-blocks-first-call.md) |
| public 15 | B | fixed | [fb-init-sees-declared-values-too-early](bugs/fb-init-sees-declared-values-too-early.md) |
| public 16 | B | fixed | [a-shifted-byte-lost-its-bits](bugs/a-shifted-byte-lost-its-bits.md) |
| public 17 | B | fixed | [an-enumeration-hid-a-variable](bugs/an-enumeration-hid-a-variable.md) |
| public 18 | B | fixed | [a-string-index-was-off-by-one](bugs/a-string-index-was-off-by-one.md) |
| public 19 | B | fixed | [a-real-outside-its-integer-is-clamped-where-codesys-wraps](bugs/a-real-outside-its-integer-is-clamped-where-codesys-wraps.md) |
| public 20 | B | fixed | [for-ignored-a-changed-end](bugs/for-ignored-a-changed-end.md) |
| public 21 | B | fixed | [or-and-xor-grouped-wrongly](bugs/or-and-xor-grouped-wrongly.md) |
| public 22 | B | fixed | [a-subrange-began-at-its-lowest](bugs/a-subrange-began-at-its-lowest.md) |
| public 23 | B | fixed | [times-kept-signs-and-fractions](bugs/times-kept-signs-and-fractions.md) |
| public 24 | B | fixed | [mixed-signs-gave-other-values](bugs/mixed-signs-gave-other-values.md) |
| public 25 | B | fixed | [codesyss-rtc-never-starts](bugs/codesyss-rtc-never-starts.md) |
| public 26 | B | fixed | [a-tie-rounds-to-even-in-openplc-4-projects](bugs/a-tie-rounds-to-even-in-openplc-4-projects.md) |
| public 27 | B | fixed | [conversions-of-text-differed](bugs/conversions-of-text-differed.md) |
| programs 45 | C | fixed | [many-to-string-calls-stall-the-compiler](bugs/many-to-string-calls-stall-the-compiler.md) |
| programs 46 | D | fixed | [the-warning-of-an-unwired-input-can-be-dropped](bugs/the-warning-of-an-unwired-input-can-be-dropped.md) |
| programs 50 | D | fixed | [a-buffered-logix-input-with-no-address-gets-no-warning](bugs/a-buffered-logix-input-with-no-address-gets-no-warning.md) |
| programs 41 | E | fixed | [a-twincat-network-of-50-boxes-is-refused](bugs/a-twincat-network-of-50-boxes-is-refused.md) |
| public 10 | E | fixed | [openplc-4s-types-were-not-read](bugs/openplc-4s-types-were-not-read.md) |
| public 28 | E | fixed | [mux-past-its-end-faults-in-codesys-files](bugs/mux-past-its-end-faults-in-codesys-files.md) |
| public 29 | E | fixed | [some-text-of-openplc-3-is-refused](bugs/some-text-of-openplc-3-is-refused.md) |
| public 30 | E | fixed | [some-ordinary-text-of-codesys-is-refused](bugs/some-ordinary-text-of-codesys-is-refused.md) |
| public 31 | E | fixed | [a-negated-edge-contact-is-refused](bugs/a-negated-edge-contact-is-refused.md) |
| programs 48 | F | fixed | [an-offline-run-drops-a-row-of-empty-cells](bugs/an-offline-run-drops-a-row-of-empty-cells.md) |

## Crashes

| Id | Class | State | Entries |
|---|---|---|---|
| diagnosis 21 | C | fixed | [token-pattern-with-dots](bugs/token-pattern-with-dots.md) |
| diagnosis 22 | C | fixed | [slow-lists-hold-up-a-stop](bugs/slow-lists-hold-up-a-stop.md) |
| stress 2 | C | fixed | [recorder-ends-every-host](bugs/recorder-ends-every-host.md) |
| stress 3 | C | fixed | [api-stays-deaf](bugs/api-stays-deaf.md) |
| stress 4 | C | fixed | [shortage-of-threads-ends-hosts](bugs/shortage-of-threads-ends-hosts.md) |
| stress 8 | C | fixed | [streams-take-a-gigabyte](bugs/streams-take-a-gigabyte.md) |
| stress 13 | C | fixed | [streams-end-a-limited-host](bugs/streams-end-a-limited-host.md) |
| J15 | C | open | [stalled-host-was-found-down](bugs/stalled-host-was-found-down.md) |
| J17 | C | open | [old-folders-revive-a-token](bugs/old-folders-revive-a-token.md) |
| J18 | C | open | [drill-gives-no-report](bugs/drill-gives-no-report.md) |
| J19 | C | open | [large-descriptions-pass-256-mb](bugs/large-descriptions-pass-256-mb.md) |
| J43 | C | fixed | [captures-past-256-mb](bugs/captures-past-256-mb.md) |
| J44 | C | open | [n9-start-collapses-on-few-cpus](bugs/n9-start-collapses-on-few-cpus.md) |
| J45 | C | open | [kb25-seen-once](bugs/kb25-seen-once.md) |
| U25 | C | open | [flood-without-token-slows-api](bugs/flood-without-token-slows-api.md) |
| U26 | C | open | [old-folders-revive-a-token](bugs/old-folders-revive-a-token.md) |
| diagnosis 4 | C | fixed | [what-changed-takes-800-mb](bugs/what-changed-takes-800-mb.md) |
| diagnosis 23 | C | fixed | [revoked-token-finishes-its-write](bugs/revoked-token-finishes-its-write.md) |
| stress 5 | C | fixed | [no-thread-for-devices-ends-hosts](bugs/no-thread-for-devices-ends-hosts.md) |
| stress 6 | C | fixed | [shortage-of-threads-ends-hosts](bugs/shortage-of-threads-ends-hosts.md) |
| stress 7 | C | fixed | [shortage-of-threads-ends-hosts](bugs/shortage-of-threads-ends-hosts.md) |
| stress 9 | C | tried and failed | [deploys-keep-the-compilers-memory](bugs/deploys-keep-the-compilers-memory.md) |
| stress 10 | C | fixed | [field-gains-threads](bugs/field-gains-threads.md) |
| diagnosis 28 | D | fixed | [token-news-is-not-reported](bugs/token-news-is-not-reported.md) |
| stress 14 | D | fixed | [saved-captures-vanish](bugs/saved-captures-vanish.md) |
| J52 | E | tried and failed | [kb23-restart-beside-dead-host-stops-tokens](bugs/kb23-restart-beside-dead-host-stops-tokens.md) |
| pilot 6 | E | fixed | [new-tls-key-blocks-calls](bugs/new-tls-key-blocks-calls.md) |
| diagnosis 33 | F | fixed | [token-news-is-not-reported](bugs/token-news-is-not-reported.md) |
| stress 12 | F | open | [cache-keeps-every-program](bugs/cache-keeps-every-program.md) |

## Lines

| Id | Class | State | Entries |
|---|---|---|---|
| core 12 | B | fixed | [slow-task-loses-latched-pulses](bugs/slow-task-loses-latched-pulses.md) |
| ioleads 1 | B | fixed | [ring-starts-on-old-values](bugs/ring-starts-on-old-values.md) |
| J42 | C | open | [kb27-slow-spell](bugs/kb27-slow-spell.md) |
| core 1 | E | open | [long-scans-and-one-standby](bugs/long-scans-and-one-standby.md) |
| core 2 | E | fixed | [own-scan-counts-as-lag](bugs/own-scan-counts-as-lag.md) |
| ioleads 8 | B | fixed | [slow-task-misses-the-trip-bit](bugs/slow-task-misses-the-trip-bit.md) |
| J24 | D | fixed | [lock-is-hidden-while-stopped](bugs/lock-is-hidden-while-stopped.md) |
| U32 | D | fixed | [trips-are-miscounted](bugs/trips-are-miscounted.md) |
| core 8 | D | fixed | [protected-without-a-tie-breaker](bugs/protected-without-a-tie-breaker.md) |
| core 9 | D | fixed | [protected-with-a-mute-primary](bugs/protected-with-a-mute-primary.md) |
| core 10 | D | fixed | [rack-warning-ends-early](bugs/rack-warning-ends-early.md) |
| core 11 | D | open | [firewall-hides-a-dead-network](bugs/firewall-hides-a-dead-network.md) |
| core 14 | D | fixed | [trip-counts-in-every-halted-scan](bugs/trip-counts-in-every-halted-scan.md) |
| deploy 34 | D | fixed | [trip-counts-in-every-halted-scan](bugs/trip-counts-in-every-halted-scan.md) |
| disks 17 | D | fixed | [trip-counts-in-every-halted-scan](bugs/trip-counts-in-every-halted-scan.md) |
| record 10 | D | fixed | [starting-while-it-runs](bugs/starting-while-it-runs.md) |
| record 15 | D | fixed | [status-as-old-as-a-stall](bugs/status-as-old-as-a-stall.md) |
| J28 | E | open | [kb17-staggered-cut](bugs/kb17-staggered-cut.md) |
| J30 | E | open | [kb26-bound-at-2-ms](bugs/kb26-bound-at-2-ms.md) |
| J31 | E | open | [kb26-bound-at-2-ms](bugs/kb26-bound-at-2-ms.md) |
| J47 | E | open | [kb18-couplers-off-then-death](bugs/kb18-couplers-off-then-death.md) |
| J48 | E | open | [kb19-resume-with-no-copy-destroyed](bugs/kb19-resume-with-no-copy-destroyed.md) |
| J49 | E | open | [kb20-stall-then-death](bugs/kb20-stall-then-death.md) |
| J50 | E | open | [kb22-two-hosts](bugs/kb22-two-hosts.md) |
| J51 | E | open | [doubted-log-beside-a-dead-host](bugs/doubted-log-beside-a-dead-host.md) |
| J53 | E | open | [couplers-off-and-a-lone-witness](bugs/couplers-off-and-a-lone-witness.md) |
| J54 | E | open | [kb21-last-host-and-rebooted-coupler](bugs/kb21-last-host-and-rebooted-coupler.md) |
| J56 | E | open | [n9-start-collapses-on-few-cpus](bugs/n9-start-collapses-on-few-cpus.md) |
| J57 | E | open | [two-storms-end-badly](bugs/two-storms-end-badly.md) |
| J58 | E | open | [failed-resume-ends-a-claim](bugs/failed-resume-ends-a-claim.md) |
| J60 | E | open | [n9-start-collapses-on-few-cpus](bugs/n9-start-collapses-on-few-cpus.md) |
| J61 | E | open | [kb26-bound-at-2-ms](bugs/kb26-bound-at-2-ms.md) |
| U36 | E | open | [kb17-staggered-cut](bugs/kb17-staggered-cut.md) |
| core 3 | E | fixed | [returning-couplers-stay-unused](bugs/returning-couplers-stay-unused.md) |
| core 4 | E | fixed | [own-scan-counts-as-lag](bugs/own-scan-counts-as-lag.md) |
| core 5 | E | open | [takeover-resends-whole-links](bugs/takeover-resends-whole-links.md) |
| core 6 | E | fixed | [host-needs-both-cards-to-start](bugs/host-needs-both-cards-to-start.md) |
| core 7 | E | open | [slow-lanes-get-a-fifth-of-the-link](bugs/slow-lanes-get-a-fifth-of-the-link.md) |
| core 18 | E | fixed | [check-passes-a-slow-scan](bugs/check-passes-a-slow-scan.md) |
| ioleads 10 | E | fixed | [dead-senders-block-drains](bugs/dead-senders-block-drains.md) |
| ioleads 11 | E | fixed | [slow-card-paces-both-networks](bugs/slow-card-paces-both-networks.md) |
| ioleads 15 | E | fixed | [device-line-is-protected-before-its-tie-breaker-votes](bugs/device-line-is-protected-before-its-tie-breaker-votes.md) |
| record 12 | E | open | [protected-after-a-field-restarts](bugs/protected-after-a-field-restarts.md), [protected-two-periods-early](bugs/protected-two-periods-early.md) |
| J36 | F | open | [kb30-jittery-network](bugs/kb30-jittery-network.md) |
| J37 | F | open | [lost-knocks-spread-a-loop](bugs/lost-knocks-spread-a-loop.md) |
| J39 | F | open | [full-disk-outranks-a-rack](bugs/full-disk-outranks-a-rack.md) |
| J66 | F | open | [kb26-bound-at-2-ms](bugs/kb26-bound-at-2-ms.md) |
| J70 | F | open | [kb30-jittery-network](bugs/kb30-jittery-network.md) |
| J71 | F | open | [kb39-overlap-and-links-excuses](bugs/kb39-overlap-and-links-excuses.md) |
| J72 | F | open | [departure-skips-a-scan](bugs/departure-skips-a-scan.md) |
| J73 | F | open | [death-in-a-longer-scan](bugs/death-in-a-longer-scan.md) |
| J74 | F | open | [multicast-and-primary-fail-together](bugs/multicast-and-primary-fail-together.md) |
| J75 | F | open | [lane-shares-its-heap](bugs/lane-shares-its-heap.md) |
| J76 | F | open | [kb28-many-couplers](bugs/kb28-many-couplers.md) |
| J77 | F | open | [kb29-large-records](bugs/kb29-large-records.md) |
| J78 | F | open | [one-fault-degrades-a-scan](bugs/one-fault-degrades-a-scan.md) |
| J79 | F | open | [slow-return-after-cut-and-rewiring](bugs/slow-return-after-cut-and-rewiring.md) |
| J80 | F | fixed | [claim-with-no-voters-never-ends](bugs/claim-with-no-voters-never-ends.md) |
| J81 | F | open | [kb31-lossy-host-returns](bugs/kb31-lossy-host-returns.md) |
| U45 | F | open | [kb26-bound-at-2-ms](bugs/kb26-bound-at-2-ms.md) |
| core 13 | F | open | [drain-leaves-a-controller-degraded](bugs/drain-leaves-a-controller-degraded.md) |
| core 15 | F | fixed | [silent-couplers-block-moves](bugs/silent-couplers-block-moves.md) |
| core 16 | F | fixed | [field-does-not-rejoin-multicast](bugs/field-does-not-rejoin-multicast.md) |
| core 17 | F | fixed | [multicast-storm-delays-the-other-network](bugs/multicast-storm-delays-the-other-network.md) |
| core 19 | F | fixed | [one-port-segment-takes-a-hosts-network](bugs/one-port-segment-takes-a-hosts-network.md) |
| ioleads 20 | F | open | [receiver-returns-late](bugs/receiver-returns-late.md) |
| J82 | G | open | [one-fault-degrades-a-scan](bugs/one-fault-degrades-a-scan.md) |

## Connectors

| Id | Class | State | Entries |
|---|---|---|---|
| J7 | B | fixed | [mqtt-large-number-turns-negative](bugs/mqtt-large-number-turns-negative.md) |
| clients 10 | B | fixed | [mqtt-pulse-is-made-by-half](bugs/mqtt-pulse-is-made-by-half.md) |
| dataleads 23 | B | fixed | [mqtt-pulse-is-made-by-half](bugs/mqtt-pulse-is-made-by-half.md) |
| clients 5 | C | fixed | [opcua-dies-of-a-range](bugs/opcua-dies-of-a-range.md) |
| clients 6 | C | fixed | [opcua-dies-in-a-login](bugs/opcua-dies-in-a-login.md) |
| U17 | B | fixed | [mqtt-large-number-turns-negative](bugs/mqtt-large-number-turns-negative.md) |
| J20 | C | fixed | [opcua-write-after-writable-is-gone](bugs/opcua-write-after-writable-is-gone.md) |
| clients 13 | C | fixed | [opcua-paths-stall-all-clients](bugs/opcua-paths-stall-all-clients.md) |
| clients 22 | C | fixed | [opcua-dies-after-a-refused-item](bugs/opcua-dies-after-a-refused-item.md) |
| J22 | D | open | [checks-with-unexplained-findings](bugs/checks-with-unexplained-findings.md) |
| clients 11 | D | fixed | [opcua-tags-stay-bad](bugs/opcua-tags-stay-bad.md) |
| clients 12 | D | fixed | [opcua-login-waits-for-slowest](bugs/opcua-login-waits-for-slowest.md) |
| clients 18 | D | fixed | [panel-misses-own-write](bugs/panel-misses-own-write.md) |
| clients 21 | D | fixed | [subscribe-stale-on-slow-link](bugs/subscribe-stale-on-slow-link.md) |
| clients 23 | D | fixed | [seatless-host-serves-old-map](bugs/seatless-host-serves-old-map.md) |
| dataleads 34 | D | fixed | [stale-moment-freezes-times](bugs/stale-moment-freezes-times.md) |
| pilot 13 | D | fixed | [silent-broker-blamed-on-access](bugs/silent-broker-blamed-on-access.md) |
| clients 14 | E | fixed | [opcua-ids-age-in-the-queue](bugs/opcua-ids-age-in-the-queue.md) |
| clients 15 | E | fixed | [busy-controller-answers-unknown](bugs/busy-controller-answers-unknown.md) |
| clients 17 | E | fixed | [opcua-crashed-client-keeps-subscriptions](bugs/opcua-crashed-client-keeps-subscriptions.md) |
| clients 20 | E | open | [mqtt-dies-on-slow-link](bugs/mqtt-dies-on-slow-link.md) |
| clients 24 | E | fixed | [too-many-names-blind-opcua](bugs/too-many-names-blind-opcua.md) |
| dataleads 24 | E | fixed | [mqtt-stop-waits-for-other-controllers](bugs/mqtt-stop-waits-for-other-controllers.md) |
| specs 14 | E | fixed | [broker-with-two-addresses](bugs/broker-with-two-addresses.md) |

## Reports

| Id | Class | State | Entries |
|---|---|---|---|
| diagnosis 1 | A | fixed | [redeployed-program-blinds-recorder](bugs/redeployed-program-blinds-recorder.md) |
| J26 | D | open | [checks-with-unexplained-findings](bugs/checks-with-unexplained-findings.md) |
| U29 | D | open | [confirmed-command-lacks-its-event](bugs/confirmed-command-lacks-its-event.md) |
| U33 | D | open | [checks-with-unexplained-findings](bugs/checks-with-unexplained-findings.md) |
| diagnosis 2 | D | fixed | [captures-miss-wired-values](bugs/captures-miss-wired-values.md) |
| diagnosis 3 | D | fixed | [captures-miss-wired-values](bugs/captures-miss-wired-values.md) |
| diagnosis 5 | D | fixed | [returning-standby-meets-condition](bugs/returning-standby-meets-condition.md) |
| diagnosis 6 | D | fixed | [dropped-capture-has-no-reason](bugs/dropped-capture-has-no-reason.md) |
| diagnosis 10 | D | fixed | [history-hides-later-faults](bugs/history-hides-later-faults.md) |
| diagnosis 11 | D | fixed | [folded-events-change-kind](bugs/folded-events-change-kind.md) |
| diagnosis 12 | D | fixed | [fault-event-has-old-line](bugs/fault-event-has-old-line.md) |
| diagnosis 14 | D | fixed | [kept-capture-is-miscounted](bugs/kept-capture-is-miscounted.md) |
| diagnosis 16 | D | fixed | [cut-off-host-advises-force](bugs/cut-off-host-advises-force.md) |
| diagnosis 17 | D | fixed | [metrics-differ-from-status](bugs/metrics-differ-from-status.md) |
| diagnosis 18 | D | fixed | [metrics-differ-from-status](bugs/metrics-differ-from-status.md) |
| diagnosis 19 | D | fixed | [audit-alarm-outlasts-cause](bugs/audit-alarm-outlasts-cause.md) |
| diagnosis 25 | D | fixed | [dead-rack-leaves-host-untold](bugs/dead-rack-leaves-host-untold.md) |
| diagnosis 26 | D | fixed | [live-view-shows-a-past-stop](bugs/live-view-shows-a-past-stop.md) |
| diagnosis 27 | D | fixed | [trips-hidden-after-a-fast-clock](bugs/trips-hidden-after-a-fast-clock.md) |
| diagnosis 29 | D | fixed | [drill-ignores-stay-safe](bugs/drill-ignores-stay-safe.md) |
| diagnosis 30 | D | fixed | [drill-faults-a-batch-counter](bugs/drill-faults-a-batch-counter.md) |
| ioleads 21 | D | fixed | [cut-off-host-lists-no-conditions](bugs/cut-off-host-lists-no-conditions.md) |
| page 3 | D | fixed | [page-keeps-a-stops-answer](bugs/page-keeps-a-stops-answer.md) |
| page 4 | D | fixed | [page-resume-question](bugs/page-resume-question.md) |
| page 5 | D | fixed | [page-hides-repeated-freezes](bugs/page-hides-repeated-freezes.md) |
| page 6 | D | fixed | [page-hides-a-freezing-host](bugs/page-hides-a-freezing-host.md) |
| page 9 | D | fixed | [page-mixes-capture-conditions](bugs/page-mixes-capture-conditions.md) |
| page 10 | D | fixed | [page-kill-without-an-answer](bugs/page-kill-without-an-answer.md) |
| page 13 | D | fixed | [page-keeps-live-rungs](bugs/page-keeps-live-rungs.md) |
| record 16 | D | fixed | [short-capture-gives-no-warning](bugs/short-capture-gives-no-warning.md) |
| diagnosis 20 | E | fixed | [page-reads-through-the-dead-network](bugs/page-reads-through-the-dead-network.md) |
| diagnosis 7 | F | fixed | [condition-past-the-rate-leaves-no-trace](bugs/condition-past-the-rate-leaves-no-trace.md) |
| diagnosis 8 | F | fixed | [records-hide-nested-bools](bugs/records-hide-nested-bools.md) |
| diagnosis 9 | F | fixed | [removed-controllers-captures](bugs/removed-controllers-captures.md) |
| diagnosis 13 | F | fixed | [kept-capture-is-miscounted](bugs/kept-capture-is-miscounted.md) |
| diagnosis 15 | F | fixed | [consent-alarm-never-ends](bugs/consent-alarm-never-ends.md) |
| diagnosis 31 | F | fixed | [returning-host-brings-back-conditions](bugs/returning-host-brings-back-conditions.md) |
| diagnosis 32 | F | fixed | [history-cuts-off-answer](bugs/history-cuts-off-answer.md) |
| pilot 15 | F | fixed | [ports-lack-vrrp](bugs/ports-lack-vrrp.md) |
| J41 | G | open | [gaps-in-the-evidence](bugs/gaps-in-the-evidence.md) |
| page 11 | G | fixed | [page-reorders-captures](bugs/page-reorders-captures.md) |
| page 12 | G | fixed | [page-mark-after-a-deploy](bugs/page-mark-after-a-deploy.md) |
| page 14 | G | fixed | [page-offers-kills-to-readers](bugs/page-offers-kills-to-readers.md) |
| page 15 | G | fixed | [page-demo-without-pictures](bugs/page-demo-without-pictures.md) |
| page 16 | G | fixed | [page-hides-a-missing-controller](bugs/page-hides-a-missing-controller.md) |
| page 17 | G | fixed | [history-repeats-an-address](bugs/history-repeats-an-address.md) |
| page 18 | G | fixed | [page-opens-a-plot-out-of-view](bugs/page-opens-a-plot-out-of-view.md) |
| page 19 | G | fixed | [page-short-host-names](bugs/page-short-host-names.md) |

## None

| Id | Class | State | Entries |
|---|---|---|---|
| U11 | B | outside the round |  |
| U27 | C | outside the round |  |
| U37 | E | outside the round |  |
| U40 | E | outside the round |  |
| J38 | F | outside the round |  |
| J40 | G | outside the round |  |
| U46 | G | outside the round |  |
