# The testers' scripts that do not pass

Earlier model testers left 442 scripts, each of which shows one bug on real processes. They are not part of this repository. Shortly before 0.8.0, 401 passed, 23 showed a bug, and 18 did not set up or failed to run.
Nobody had traced those 41. A script that does not set up guards nothing, and several guard against lost data.

Five need release 0.5.0, and were left out. The other 36 were run on 0.7.0 and on this release. Each that no longer sets up was copied, and given a setup that reaches the same danger today. Most copies ran once.

## What that found

- **One regression, a false answer.** After a deploy had given up moving seats, `--rollback` exited with 0 and undid nothing. [It is fixed](bugs/rollback-undoes-the-wrong-deploy.md).
  The script did not show it, since its deploy now survives the one death. It took a second death to make that deploy fail.
- **Four steps of the manual were out of date.** They said to stop the hosts, which now [take turns](taking-turns.md), so the last one runs on. They now name `vplc shutdown`.
- No copy lost a confirmed write or gave a wrong output.

## Those whose setup is out of date

"A new run" means a change of settings that is deployed to a stopped controller with `--rebalance`, which still needs a resume. "Live" means the same change as it is made today.

| Script | 0.7.0 | Now | Verdict |
|---|---|---|---|
| `failed_deploy_makes_rollback_do_nothing` | Passes | Not set up | **Regression, fixed.** With two deaths it passes on 0.7.0, failed on this release, and now passes |
| `former_hosts_outvote_the_live_values` | Not set up | Not set up | The old hosts now stay members until they have left. If they die before that, the resume waits for them, and then has the write. If they die at the last step, it passes, live and with a new run |
| `new_standbys_stand_in_for_the_only_disk` | Passes | Not set up | Passes with a new run, and live: with the only host stopped, killed during the deploy, or killed just after it |
| `stopped_removal_lets_a_former_host_undo_writes` | Passes | Not set up | Passes live and with a new run |
| `former_host_undoes_writes_after_a_removal` | Passes | Not set up | Passes live and with a new run |
| `change_with_a_stop_crosses_outputs` | Passes | Not set up | Passes live and with a new run |
| `rebuilt_controller_runs_after_lost_revisions` | Passes | Bug | No bug. A new period no longer rebuilds a controller, and the deploy no longer says that it stays safe. Passes with a new run |
| `rollback_of_rebalance_undoes_earlier_deploy` | Passes | Not set up | A spare now comes with its host. Passes with a `--rebalance` onto a seventh host |
| `overtaken_deploy_is_recorded_too` | Passes | Not set up | The second folder is now refused for undoing a change. Passes with `--overwrite` |
| `setup_cannot_rebuild_a_lost_etcd` | Passes, with its own units | Bug | **The manual was out of date.** One host ran on, so setup tried to join its etcd. Passes with `vplc shutdown` |
| `ring_runs_on_values_of_a_sender_that_never_scanned` | Passes | Not set up | Check refuses the ring. Passes with a revision that has the rules of 0.7.0 |
| `ring_runs_while_another_member_is_stopped` | Passes | Not set up | The same |
| `ring_starts_motor_on_stale_interlock` | Passes | Not set up | The same |
| `alarm_names_device_by_its_old_name` | Not set up | Not set up | Swapping two names needs a stop. Passes with one |
| `returning_host_brings_back_removed_conditions` | Not set up | Not set up | The history does not fill in 68 s. Nor had it on both hosts after 15 minutes, and 0.7.0 filled it no faster. Passes on a build whose history holds 2 MB |

The deploy that gives a controller its first standbys returns before they have a copy. A host that was killed at that moment left it `lost`, and the resume was refused until that disk was back.

## Those whose answer is true

| Script | 0.7.0 | Now | Verdict |
|---|---|---|---|
| `cut_off_host_has_no_alarm_in_metrics` | Bug | Bug | No bug. The script reads `vplc_host_alarms`, which the manual says leaves this out. `vplc_controller_cut_off_hosts` is 1, and `VplcHostCutOff` is its alert |

## Those that vplc assumes away

Each has one row in [what vplc assumes](../docs/faults.md#what-vplc-assumes).

| Script | 0.7.0 | Now | Verdict |
|---|---|---|---|
| `u41_earlier_forced_run_ends_the_live_one` | Bug | Bug | [No rule can tell](bugs/rival-forced-resumes.md#what-no-rule-can-do) that promise from a real fence. Outputs go safe. A plain resume was refused, and a forced one had the later run's write |
| `j5_held_request_lands_after_newer_one` | Bug | Bug | [Modbus has no fence](bugs/held-request-lands-after-a-newer-one.md), and the successor must write |
| `u13_device_holds_outputs_for_good` | Bug | Bug | The last host of three [cannot tell two deaths from a cut](bugs/device-without-a-watchdog-stays-on.md). Only a count in a spare register of the device could, and the script's has none described. That option is not built |
| `u29_confirmed_force_missing_from_history` | Bug | Bug | The answer now [says that only one host has the event](bugs/confirmed-command-lacks-its-event.md), and the script then destroys that disk. The force holds. Sending the event with the scan would cover a cut of TCP alone, and is not built |

## Those that are known issues

None loses data, or gives a wrong output or answer. Each showed on 0.7.0 too.

| Script | 0.7.0 | Now | Verdict |
|---|---|---|---|
| `j28_cut_in_two_steps_stops_controller` | Bug | Bug | [A line stops](bugs/kb17-staggered-cut.md) |
| `j47_segments_off_then_death_loses_controller` | Bug | Bug | [It needs a resume](bugs/kb18-couplers-off-then-death.md) |
| `j48_reboot_after_standbys_death_needs_resume` | Bug | Bug | [It needs a resume](bugs/kb19-resume-with-no-copy-destroyed.md) |
| `j49_stall_then_death_loses_controller` | Bug | Bug | [It needs a resume](bugs/kb20-stall-then-death.md) |
| `j51_restart_beside_dead_host_refuses_calls` | Bug | Bug | [Calls are refused](bugs/doubted-log-beside-a-dead-host.md) |
| `j54_last_host_leaves_rebooted_segment_safe` | Bug | Bug | [A segment stays safe](bugs/kb21-last-host-and-rebooted-coupler.md) |
| `j37_lost_knocks_spread_an_endless_loop` | Bug | Bug | [Couplers trip](bugs/lost-knocks-spread-a-loop.md) |
| `long_setup_trips_device_at_takeover` | Bug | Bug | [A device trips](bugs/long-setup-trips-a-device.md) |
| `slow_controllers_get_a_fifth_of_the_checked_link` | Bug | Bug | [Controllers stay degraded](bugs/slow-lanes-get-a-fifth-of-the-link.md) |
| `drain_leaves_a_controller_degraded_for_seconds` | Bug | Bug | [Protection lapses](bugs/drain-leaves-a-controller-degraded.md): for 36 scans in one run of 0.7.0, and up to 83 now |
| `added_fast_controller_shares_a_slow_lane` | Bug | Bug | [Needless takeovers](bugs/added-controller-shares-a-slow-lane.md) |
| `receiver_returns_late_after_outage` | Bug | Bug | [Up to 12 periods late](bugs/receiver-returns-late.md) in both |
| `log_is_larger_than_promised` | Bug | Bug | [76 MB](bugs/log-keeps-whole-images.md) in both |
| `cache_keeps_every_program_for_good` | Bug | Bug | [797 KB after 30 deploys](bugs/cache-keeps-every-program.md) in both |
| `removed_controllers_stay_in_memory_and_log` | Bug | Bug | [A log of 61 MB](bugs/removed-controllers-stay-in-the-log.md) in both |
| `deploys_keep_the_compilers_memory` | Bug | Bug | [The largest host](bugs/deploys-keep-the-compilers-memory.md) kept 281, 404 and 482 MB on 0.7.0, and 421, 443 and 527 MB now |

## Those that need release 0.5.0

| Script | 0.7.0 | Now | Verdict |
|---|---|---|---|
| `j3_u4_upgraded_plant_takes_foreign_values` | Not run | Not run | Untraced |
| `hold_hides_changed_lines_from_check` | Not run | Not run | Untraced |
| `refused_program_stops_all_hosts_after_upgrade` | Not run | Not run | Untraced |
| `upgrade_starts_no_host_without_gcc` | Not run | Not run | Untraced |
| `j42_storm_outlasts_a_stall` | Not run | Not run | Untraced |
