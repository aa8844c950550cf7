# Bugs by state and area

`scripts/index-bugs` writes this page, and takes each area from the entry's words. An open bug is in the [known issues](../../docs/known-issues.md). An assumed one has no fix, and is among [the manual's assumptions](../../docs/faults.md).

## Open: 125

### Access

- [A busy controller still answers some writes with 504](busy-controller-answers-some-writes-late.md)
- [KB23: on three hosts, named tokens get 503 after a restart beside a dead host](kb23-restart-beside-dead-host-stops-tokens.md)
- [The reference plant once did not start](reference-plant-once-did-not-start.md)
- [Stalled host was found down](stalled-host-was-found-down.md)

### Clients

- [On a busy CPU, streams and SCADA's stops are late](busy-cpu-delays-streams.md)
- [Some findings of the checkers are false or unexplained](checks-with-unexplained-findings.md)
- [A flood of requests with no token slows the API](flood-without-token-slows-api.md)
- [Whoever reaches the Modbus port or the broker may write](modbus-and-mqtt-writes-need-no-token.md)
- [On a slow link the MQTT node never sends data](mqtt-dies-on-slow-link.md)
- [With 250,000 tags, the MQTT node has no memory to spare](mqtt-node-with-a-stream-passes-256-mb.md)
- [MQTT devices get needless deaths in deploys and moves of seats](needless-deaths-of-mqtt-devices.md)
- [A panel that connects just after another client's write has its start refused](new-panels-start-is-refused.md)
- [A repeat is known for only 480 changes](repeat-is-forgotten-soon.md)
- [Four stated targets are missed](stated-targets-are-missed.md)
- [Subscriptions said good for seconds after outputs had ended](subscriptions-said-good-too-long.md)
- [The program misses an MQTT pulse that is no declared stop, or is a number](undeclared-pulses-are-missed.md)
- [Two hosts ended in ways that were never explained](unexplained-exit-of-a-host.md)

### Deploys

- [A faster controller that is added shares the slow ones' thread](added-controller-shares-a-slow-lane.md)
- [Deploys around moves of seats were refused or overlong](deploys-fail-around-seat-moves.md)
- [Free memory creeps up over hundreds of deploys](free-memory-creeps-up-with-deploys.md)
- [Large descriptions pass 256 mb](large-descriptions-pass-256-mb.md)
- [A server from before a rebuild wins if its revision is dated ahead](old-line-that-is-dated-ahead-wins.md)
- [Planning a change of a large program takes a host past 256 MB](planning-a-large-change-passes-256-mb.md)
- [Hosts that reach a limit on memory while they plan a change abort](planning-at-a-limit-aborts-hosts.md)
- [Rare simulated histories that no fix has ended](rare-simulated-histories.md)
- [A rebuilt plant leaves a controller lost that was once relocated](rebuild-loses-a-relocated-controller.md)
- [A controller that is started again during its relocation takes no calls](refused-relocation-traps-a-controller.md)
- [After a rollback, an edit of the same lines is refused](rolled-back-change-needs-keep.md)
- [A shutdown does not bind a server that boots later](shutdown-binds-no-server-that-boots-later.md)

### Devices and fields

- [An adapter's count of latched edges was off by two for a moment](count-of-edges-was-off-by-two.md)
- [A primary that is cut from its adapters or stations pauses them for over three periods](cut-from-devices-passes-three-periods.md)
- [A device with no watchdog of its own holds its outputs for good](device-without-a-watchdog-stays-on.md)
- [Stock devices pause for up to three periods, where couplers pause for two](devices-pause-for-three-periods.md)
- [A drain now and then trips a slow Modbus device](drain-trips-a-slow-device.md)
- [Hosts that are stopped with no pause can lock a `stay_safe` device](hasty-stop-locks-a-device.md)
- [A request that is held up lands after the next primary's](held-request-lands-after-a-newer-one.md)
- [With `originator = "host"`, each change of primary trips the adapters](hosts-own-address-trips-adapters.md)
- [A host that is cut off in two steps wins its controllers, and then stops them](kb17-staggered-cut.md)
- [A host that loses packets can trip stock devices](lossy-host-stops-devices.md)
- [Eight units that die together trip a sound one at their gateway](many-dead-units-trip-a-neighbour.md)
- [Hundreds of stock devices trip with no fault](many-devices-trip-with-no-fault.md)
- [A move during an adapter's silence trips it early (open)](move-in-a-silence-trips-an-adapter.md)
- [An adapter whose status never says "run" delays a start](mute-status-delays-a-start.md)
- [A new period for a controller with no couplers cuts off every field of 0.7.0](old-field-is-cut-off-by-a-new-period.md)
- [A field that has missed a move drops the device's outputs briefly](outdated-field-drops-outputs.md)
- [A host whose clock stood still writes old outputs](paused-machine-writes-old-outputs.md)
- [The program runs on while an adapter or station gets no outputs (partly open)](program-runs-on-beside-a-deaf-adapter.md)
- [`protected` is false just after a field restarts](protected-after-a-field-restarts.md)
- [The return to a host whose outputs are dropped trips the line again](return-to-a-mute-host-trips-again.md)
- [A controller that was stopped and then changed says that its outputs may be on](safe-outputs-raise-an-alarm.md)
- [A second takeover soon after a shorter period freezes the devices](second-takeover-waits-for-an-ended-lease.md)
- [A stalled CPU adds to a stock device's pause](stall-adds-to-a-devices-pause.md)
- [A takeover loses a pulse on a stock device's latched input](takeover-loses-a-devices-pulse.md)
- [Thousands of adapters on one machine can fall into an overload that lasts](thousands-of-adapters-overload-a-machine.md)
- [Plants of thousands of stock devices outlive deaths with no trip only in some runs](thousands-of-devices-trip-in-deaths.md)

### Drills and tests

- [Drill gives no report](drill-gives-no-report.md)
- [Guesses in motion and fault routines are not listed](guesses-of-motion-are-not-listed.md)
- [Open: three failures that were each seen once](kb25-seen-once.md)
- [Some meanings of Logix and PackML have no recording](some-meanings-of-logix-have-no-recording.md)

### Language

- [A DIV block keeps EnableOut set after a division by 0](division-by-zero-keeps-enable-out.md)
- [`initial` is refused for a variable whose value nothing needs (partly open)](initial-refused-though-unread.md)
- [Logix PID differs from some saved states](logix-pid-differs-from-some-saved-states.md)
- [MEMCPY of a time gives nanoseconds, and overruns](memcpy-of-a-time.md)
- [Some meanings of TwinCAT have no recording](some-meanings-of-twincat-have-no-recording.md)
- [Some values differ from Beremiz's](some-values-differ-from-beremizs.md)

### Links

- [A ring passes on a value that no scan had](ring-passes-on-a-rehearsed-value.md)

### Starts and disks

- [Writes and stops are lost if all disks go back](all-disks-go-back.md)
- [After a clean stop, three hosts start only together](clean-start-needs-every-host.md)
- [Cycles go back if every disk has forgotten resumes](cycles-fall-after-forgotten-resumes.md)
- [Beside a dead host, a doubted log stops writes](doubted-log-beside-a-dead-host.md)
- [An empty host that starts alone takes a level with no commit](empty-host-guesses-the-level.md)
- [Open: a resume that fails ends a claim that was still under way](failed-resume-ends-a-claim.md)
- [Full disk outranks a rack](full-disk-outranks-a-rack.md)
- [Some promises rest on little evidence](gaps-in-the-evidence.md)
- [A resume needs `--force` though nothing was lost](needless-forced-resumes.md)
- [A packaged host can take 15 minutes to stop](packaged-host-stops-slowly.md)
- [Periods of 1 ms and 500 us are accepted, but do not hold](periods-under-2-ms-do-not-hold.md)
- [A fault or a power cut leaves half a sliced run in retained values (partly open)](power-cut-leaves-half-a-run.md)
- [Two forced resumes miss each other](rival-forced-resumes.md)
- [With three of five hosts up, one of them restarted, a controller takes no write](three-deaths-of-five-block-writes.md)

### Status and history

- [Commands were missing from the history, and a capture lacked its cause](events-were-missing-from-the-history.md)
- [Healing a rack takes minutes](healing-a-rack-takes-minutes.md)
- [A start on few CPUs never ended, and said lost (KB15)](n9-start-collapses-on-few-cpus.md)
- [One host of 300 passed 256 MB](one-host-of-300-passes-256-mb.md)
- [After a shutdown, a second standby that comes back alone raises the alarm for outputs](second-standby-doubts-a-shutdown.md)
- [A storm costs each host more history in a larger plant](storm-writes-more-history-in-a-larger-plant.md)

### Takeovers

- [A deploy that adds a controller can stall a device thread or a lane](added-controller-stalls-a-thread.md)
- [With all couplers off, one failure took both a member and the only voter](couplers-off-and-a-lone-witness.md)
- [A primary that is cut off beats standbys that pause](cut-off-primary-beats-paused-standbys.md)
- [A standby that reaches no device takes the line from a sound primary](cut-off-standby-takes-the-devices.md)
- [A dead spare in another rack delays the witness that stands in for the couplers](dead-spare-delays-a-witness.md)
- [A death in a scan that was longer than usual missed the deadline](death-in-a-longer-scan.md)
- [A host's departure skipped a scan](departure-skips-a-scan.md)
- [A drain of large controllers floods a narrow network](drain-floods-a-narrow-network.md)
- [Drain leaves a controller degraded](drain-leaves-a-controller-degraded.md)
- [A former host could pass for the heir](former-host-could-pass-for-the-heir.md)
- [On a network that is nearly full, a large plant's start or a rack's death never ends](full-network-keeps-a-large-plant-down.md)
- [Half of the couplers go off and a host dies within two periods](kb18-couplers-off-then-death.md)
- [A resume is needed though little or nothing was lost](kb19-resume-with-no-copy-destroyed.md)
- [With one standby, a stall and a death lose the controller](kb20-stall-then-death.md)
- [The last host of three does not take back a rebooted coupler](kb21-last-host-and-rebooted-coupler.md)
- [Three limits of a plant of two hosts](kb22-two-hosts.md)
- [At full load, runs miss the bound at 2 ms](kb26-bound-at-2-ms.md)
- [A slow spell trips a plant with standbys, and not one without](kb27-slow-spell.md)
- [One fault misses the deadline or the input age with over 56 couplers](kb28-many-couplers.md)
- [With 64 KB records at 2 ms on 1 Gbit/s, one fault degrades a scan or trips](kb29-large-records.md)
- [On a jittery network one fault trips couplers](kb30-jittery-network.md)
- [A lossy host becomes second standby again](kb31-lossy-host-returns.md)
- [The families `overlap` and `links` excuse cases in which deadlines are missed](kb39-overlap-and-links-excuses.md)
- [Open: another thread can share a lane's heap](lane-shares-its-heap.md)
- [Long scans still cost a line in a cut](long-scans-and-one-standby.md)
- [On a network that loses packets everywhere, a controller stays off its usual host](lossy-network-keeps-lines-away.md)
- [Lost knocks spread a loop](lost-knocks-spread-a-loop.md)
- [Multicast and the primary fail in one period](multicast-and-primary-fail-together.md)
- [The reference load has hundreds of takeovers with no fault](needless-takeovers-at-full-load.md)
- [Open: one fault can degrade a scan](one-fault-degrades-a-scan.md)
- [A pause of all hosts can triple the frames](pause-triples-the-frames.md)
- [`protected` can rest on a standby that cannot hear an adapter or pass a station's frames](protected-rests-on-a-deaf-standby.md)
- [After a death, slow controllers wait seconds for their second standbys](repairs-are-slow-on-a-wide-network.md)
- [Open: a standby is slow to return after a cut during which couplers were removed](slow-return-after-cut-and-rewiring.md)
- [A primary with one standby stays behind a port that drops its full packets](small-mtu-on-one-network.md)
- [A clean stop with delays between the hosts left controllers `lost`](staggered-stop-loses-controllers.md)
- [With no real-time priority, a stall begins a storm](stall-with-no-priority-begins-a-storm.md)
- [A takeover counts a trip again](takeover-counts-a-trip-again.md)
- [Open: a simulated storm ends badly](two-storms-end-badly.md)

## Assumed: 1

### Devices and fields

- [A refusal just before the primary's death locks nothing](refusal-dies-with-the-primary.md)

## Closed: 1121

### Access

- [A PID integrates the pause before a reset](a-pid-integrates-the-pause-before-a-reset.md)
- [An add-on instruction called Max is refused](add-on-called-max-is-refused.md)
- [An added task resets the running PROGRAM](added-task-resets-a-program.md)
- [An offline run drops a row of empty cells](an-offline-run-drops-a-row-of-empty-cells.md)
- [Another plant overwrites the values of a removed controller](another-plant-deletes-a-removed-controller.md)
- [The amendments and tokens of another plant are used](another-plants-files-are-used.md)
- [The audit log's alarm outlasted the full disk](audit-alarm-outlasts-cause.md)
- [The audit held `pause` and `reboot` to the deadline, and drew no `rack`](audit-mistook-kinds-of-fault.md)
- [One list of tags takes gigabytes in a host](bad-list-of-tags-takes-gigabytes.md)
- [A buffered move ends a single cam that has not begun](buffered-move-ends-a-cam-early.md)
- [A cam switch fires for a way that the axis never went](cam-switch-fires-with-no-travel.md)
- [A changed `FB_init` loses its write, untold](changed-set-up-loses-its-write.md)
- [A changed task waits longer than either interval](changed-task-waits-too-long.md)
- [`vplc check` measures only a slow task's first run](check-misses-a-spread-runs-traffic.md)
- [A shutdown was clean though a station took no safe values](clean-shutdown-with-refused-safe-values.md)
- [A clock past the year 2116 spoiled every log](clock-past-2116-spoils-the-log.md)
- [Commands went by one host of a line that the plant had left](commands-go-by-an-old-line.md)
- [COP reads inputs that nothing wires, or members in no known order](copy-reads-unwired-inputs.md)
- [`1.250` between semicolons was read as 1.25](csv-thousands-point.md)
- [A drain of a host that is stopping skips its check](drain-of-a-stopping-host.md)
- [An earlier drain could undo a later undrain](earlier-drain-undoes-later-undrain.md)
- [Indirect members of an EDS assembly get the wrong size](eds-indirect-members-get-wrong-size.md)
- [An EDS file with only multicast inputs was refused](eds-with-only-multicast-is-refused.md)
- [An empty cell in a table of one column drops a scan](empty-cell-drops-a-scan.md)
- [A plant rebuilt with earlier keys ran the replaced program](empty-host-runs-replaced-revision.md)
- [Equal REALs can compare as unequal after arithmetic](equal-reals-can-compare-as-unequal-after-arithmetic.md)
- [An exported interface lost its base](exported-interface-loses-its-base.md)
- [A safety program that is exported by itself runs](exported-safety-program-runs.md)
- [Two kinds of GSDML parameter record were never written](gsdml-records-are-left-out.md)
- [Healing counts a host that was never up among the three that it keeps](healing-counts-a-newcomer.md)
- [Over a round trip of 12 ms or more, healing never sees a host return](healing-misses-a-distant-host.md)
- [A stretch between `UID` and `UIE` faults if it begins near a slice's end](held-stretch-faults-now-and-then.md)
- [An edit gives an edge, a feedback wire or a step another's state](hidden-state-goes-by-order.md)
- [A host that has missed a growth takes a revoked token](host-that-missed-a-growth-takes-a-revoked-token.md)
- [`vplc check` passes a host's second address as an `originator`](hosts-twin-passes-as-originator.md)
- [A hung disk and two token changes blocked every named token, also for a stop](hung-disk-blocks-named-tokens.md)
- [A keys folder that hung blocked every request](hung-keys-folder-blocks-stop.md)
- [Writes with no token were logged as `operate.token`](kb33-panel-writes-logged-as-token.md)
- [KB35: `vplc token trust`, or a lone host's old disk, revived a revoked token](kb35-trust-revives-a-token.md)
- [KB36: `vplc rekey` could succeed while the old key still drove outputs](kb36-old-key-drives-outputs-after-rekey.md)
- [Stop presses that are kept already are refused for lack of room](kept-stops-fill-the-list-twice.md)
- [A key with very many dots ends `vplc check` with SIGSEGV](key-with-many-dots-crashes.md)
- [The live view called a running machine safe](live-view-shows-a-past-stop.md)
- [One lossy cable makes the sound hosts send five times their packets](lossy-cable-floods-sound-hosts.md)
- [A slow task faults on the step budget, though a longer run does not](middling-run-faults-on-steps.md)
- [A TLS broker's outage spun every host](n101-tls-outage-spins.md)
- [One request with no token took a host's memory without bound](n15-request-without-token-takes-memory.md)
- [N16: a revoked token worked on or worked again, and new disks lost all tokens](n16-revoked-token-works-again.md)
- [N18: `vplc rekey` exited with 0 and stopped lines, or kept the old key](n18-rekey-goes-on-without-proof.md)
- [N21: an old `operate.token` worked on, with no alarm, if the new one could not be read](n21-old-operate-token-works-on.md)
- [N22: replacing one host of three stopped all named tokens](n22-replacing-a-host-stops-named-tokens.md)
- [N23: a rekey that was repeated at its last step began again](n23-rekey-repeated-at-last-step.md)
- [`10#100` in a description meant 10](n50-based-number-in-description.md)
- [`vplc check` invented keys, and `vplc generate` replaced a user's program](n78-check-invents-keys-and-generate-overwrites.md)
- [Replacing the TLS key of a running plant blocks stops](new-tls-key-blocks-calls.md)
- [A revoked token works again once all hosts have old folders](old-folders-revive-a-token.md)
- [`scripts/test-package` failed at its first check](package-test-lacks-compiler.md)
- [A demo offered kills to a token that only reads](page-offers-kills-to-readers.md)
- [A panel's stop was refused beside a deploy or a damaged token file](panel-stop-is-refused.md)
- [A write of two buttons is confirmed though a stop cut one short](press-that-a-stop-cut-short-is-confirmed.md)
- [A failure of the flight recorder ended every host](recorder-ends-every-host.md)
- [`vplc rekey` did not say that a field of 0.4.0 keeps the old key](rekey-silent-on-old-field.md)
- [A released jog passes a limit](released-jog-passes-a-limit.md)
- [Removed controllers stay in memory and in the log](removed-controllers-stay-in-the-log.md)
- [A controller that is added again gets no witness, or runs on it](returned-controller-and-the-witness.md)
- [`revoke` voided revisions that were good](revoke-voids-good-revisions.md)
- [A revoked token's write was made afterwards](revoked-token-finishes-its-write.md)
- [Coupling again to a rising cam takes its slave back](rising-cam-forgets-its-cycles.md)
- [A shutdown says that no host runs, while one that was starting runs the machine](shutdown-misses-a-starting-host.md)
- [A slow task's queue of edges overrides a force and a substitute](slow-tasks-queue-overrides-a-force.md)
- [A spare with an old token blocked every change with a client's own id](spare-with-old-token-blocks-changes.md)
- [A stand-in answers another library's calls](stand-in-answers-another-library.md)
- [A station kept a netmask that left the hosts out](station-keeps-a-wrong-netmask.md)
- [A stop speeds a slave up, and a ramp onto a cam throws it back](stop-speeds-a-slave-up.md)
- [A survey takes a hundred times as long for ten times the unknown names](survey-is-quadratic-in-unknown-names.md)
- [`operate.token` could not be replaced while the newest rules refused a program](token-is-not-replaced-under-old-rules.md)
- [Refused named tokens raised no alarm, and revocations from etcd were not audited](token-news-is-not-reported.md)
- [A token for one controller wrote a tag of another](token-pattern-with-dots.md)
- [A token for one tag could write every variable of a PROGRAM of that name](token-writes-program-through-namesake.md)
- [Tools went by an old description or an old key](tools-go-by-an-old-file.md)
- [Two hosts that have both missed a growth take a revoked token](two-hosts-that-missed-a-growth-take-a-revoked-token.md)
- [An upgraded plant had no id](upgraded-plant-has-no-id.md)

### Clients

- [A change that its client gave up overwrote a later one](abandoned-write-overwrites-later-one.md)
- [The API stayed deaf after descriptors had run out](api-stays-deaf.md)
- [MQTT births crawled once the broker's latency had grown](births-crawl-after-latency-grows.md)
- [A broker with two addresses is never reached](broker-with-two-addresses.md)
- [A very busy controller answers `unknown`](busy-controller-answers-unknown.md)
- [On a busy CPU a stop is late or fails, and the status shows no host](busy-cpu-blocks-a-stop.md)
- [A request that TCP sent again was made before its close arrived](close-behind-a-lost-request.md)
- [A start or reset that waited undid a later stop or trip](command-is-dated-late.md)
- [Tags with several indexes count several times](commas-count-as-tags.md)
- [A deploy or a drain drops a panel's stop that waits for its scan](deploy-drops-a-panels-stop.md)
- [Any deploy holds up a panel's reads of a slow controller](deploy-holds-up-a-panels-reads.md)
- [A disabled OPC UA item never got its tag back](disabled-opcua-item-loses-its-tag.md)
- [OPC UA writes take a gigabyte in a host with many exposed tags](exposed-list-is-built-for-each-call.md)
- [A host that cannot take one seat follows no amendment](failed-amendment-leaves-a-stream-stale.md)
- [With a fault routine, other subscripts fault than without](fault-routine-guesses-subscripts.md)
- [In a plant's first run, a panel's older start undoes another client's stop](first-run-lets-a-panels-start-undo-a-stop.md)
- [A force of one bit took a subrange out of its range](force-leaves-subrange.md)
- [A forced Stop button drops the other stops of its command](forced-button-drops-other-stops.md)
- [A forced output that VAR_CONFIG wires read as the program's value](forced-wired-output-reads-wrong.md)
- [A former MQTT node undid the next node's stop](former-mqtt-node-undoes-a-stop.md)
- [The death of OPC UA's host makes a slow controller's tags Bad](hosts-death-makes-slow-opcua-tags-bad.md)
- [One panel's idle button kept out another's starts](idle-button-keeps-out-starts.md)
- [A panel's write after a second of silence was refused](idle-panel-write-is-refused.md)
- [A client with no token could crowd others out, and large writes kept a host's memory](kb37-flood-and-large-writes.md)
- [A retry after 480 other changes counted twice](kb5-late-retry-counts-twice.md)
- [One large MQTT command leaves no room for a stop](large-command-leaves-no-room-for-a-stop.md)
- [A large tag stayed `bad_tag` once there was room](large-tag-stays-bad.md)
- [A `latch` input replayed old levels after a halt](latch-replays-edges-after-halt.md)
- [A late repeat of a stop stops the controller again](late-repeat-of-a-stop.md)
- [A panel's held-up repeat overwrites the third identical write](late-repeat-undoes-a-third-write.md)
- [Two lost frames trip a line, since other lines' lost answers switch off its repeats](lost-answers-switch-repeats-off.md)
- [A lost controller delays OPC UA's new nodes](lost-controller-delays-opcua-nodes.md)
- [Many exposed tags went stale on hosts that were short of CPU](many-tags-on-busy-hosts.md)
- [`vplc write` took `-inf` for an option](minus-inf-taken-for-option.md)
- [An MQTT command was dropped while a deploy exposed another tag](mqtt-command-is-dropped-in-a-deploy.md)
- [An MQTT command of 40000 wrote -25536](mqtt-large-number-turns-negative.md)
- [An MQTT pulse is lost while the program waits for a coupler](mqtt-pulse-is-lost-in-a-wait.md)
- [A pulse over MQTT stayed on](mqtt-pulse-is-made-by-half.md)
- [An MQTT pulse to a stop value undoes another client's stop](mqtt-pulse-of-a-switch-undoes-a-stop.md)
- [An MQTT pulse outlives a shutdown of the plant](mqtt-pulse-outlives-a-shutdown.md)
- [MQTT pulses in a row merged for a slow task](mqtt-pulses-in-a-row-merge.md)
- [An MQTT stop of a TIME is not taken for a stop](mqtt-stop-of-a-time-is-no-stop.md)
- [An MQTT stop waits behind other commands, or is dropped](mqtt-stop-waits-behind-other-commands.md)
- [A stop over MQTT was dropped behind slow controllers](mqtt-stop-waits-for-other-controllers.md)
- [An MQTT stop that also releases a button is not taken for a stop](mqtt-stop-with-a-release-is-no-stop.md)
- [The edge node left an MQTT 5 broker with the wrong reason](mqtt5-disconnect-without-will.md)
- [The edge node died for another host's cut, or was replaced late](n100-edge-node-dies-for-other-host.md)
- [Sound reads and writes got exceptions](n103-sound-requests-get-exceptions.md)
- [A write or resume was refused, and took effect](n14-refused-change-takes-effect.md)
- [A repeated force or stop said what was not so, and held up a real stop](n20-repeat-says-what-is-not-so.md)
- [A relayed call delayed SIGTERM](n26-relay-delays-exit.md)
- [A panel's abandoned write undid a later one](n91-abandoned-panel-write.md)
- [A subscription hung, and gathered busy threads](n94-subscription-hangs.md)
- [One lost controller silenced MQTT](n95-lost-controller-silences-mqtt.md)
- [A slow reader or broker got ever older values](n96-slow-reader-gets-old-values.md)
- [Values were converted wrongly, or changed their unit with no birth](n97-wrong-conversions.md)
- [A retained command was carried out](n98-retained-command.md)
- [Over 32 subscribers starved](n99-over-32-subscribers-starve.md)
- [A new global takes a panel's stop](new-global-takes-a-short-name.md)
- [A deploy of another list of tags makes MQTT drop a slow controller's stops](new-list-makes-mqtt-drop-a-stop.md)
- [A panel's older write replaces a later one after a new run, or at another address](new-run-forgets-panels-writes.md)
- [A new `strings` setting misses open subscriptions](new-strings-setting-misses-subscribers.md)
- [A tag that had just been born refused MQTT commands](newborn-tag-refuses-commands.md)
- [A panel's older write once replaced a confirmed setpoint](older-write-replaced-a-setpoint.md)
- [A tag leads to the member of a structure that is named like its PROGRAM](one-name-for-two-variables.md)
- [A crashed client's subscriptions locked out all others](opcua-crashed-client-keeps-subscriptions.md)
- [A delayed OPC UA start can undo a later stop](opcua-delayed-write.md)
- [A refused monitored item ended vplc-opcua later](opcua-dies-after-a-refused-item.md)
- [vplc-opcua died if a session ended during its login](opcua-dies-in-a-login.md)
- [One Read ended vplc-opcua](opcua-dies-of-a-range.md)
- [OPC UA dropped writes when several sessions wrote at once](opcua-ids-age-in-the-queue.md)
- [OPC UA items of a tag's other attributes miss changes, and can end the gateway](opcua-items-of-other-attributes.md)
- [An OPC UA login waits for the slowest controller](opcua-login-waits-for-slowest.md)
- [A look-up by browse paths stalled every OPC UA client](opcua-paths-stall-all-clients.md)
- [An OPC UA read denied a write whose outcome was unknown](opcua-read-denies-an-unknown-write.md)
- [An OPC UA request with stops among its values takes a scan for each](opcua-recipe-with-zeros-takes-seconds.md)
- [A small delay of an OPC UA request excused a long one](opcua-small-delay-excuses-a-long-one.md)
- [An OPC UA session's stop waits behind its earlier press](opcua-stop-waits-behind-a-press.md)
- [OPC UA tags stayed Bad after one slow line](opcua-tags-stay-bad.md)
- [`vplc-opcua` takes the release of a button for a stop](opcua-takes-a-release-for-a-stop.md)
- [A frozen OPC UA instance made a write after its timeout](opcua-write-outlives-a-freeze.md)
- [Subscriptions with no session locked other OPC UA clients out](orphaned-subscriptions-lock-others-out.md)
- [A Stop press is confirmed but never made, after a handover to a host of 0.8.0](owed-stop-is-lost-in-a-handover-to-0.8.0.md)
- [The Machines panel calls old values live](page-calls-old-pictures-live.md)
- [A panel could not stop a machine that had no standby](panel-cannot-stop-degraded-machine.md)
- [A panel did not see its own write on a second connection](panel-misses-own-write.md)
- [A panel's delayed setpoint can overwrite a later one](panel-setpoint-is-delayed.md)
- [A panel's delayed start undid a stop from another address](panel-start-after-another-stop.md)
- [A panel's stop was lost beside a bad setpoint](panel-stop-is-lost-beside-bad-value.md)
- [A panel that polls with no pause is refused once after each other panel's write](panel-that-never-pauses-is-refused.md)
- [A panel that connects anew for each write of its cycle refuses others' starts](panel-that-reconnects-refuses-all-starts.md)
- [A panel's cyclic write starved queued writes](panel-write-starves-queued-writes.md)
- [A panel's late write undoes a later write of another client](panels-late-write-undoes-another-protocols.md)
- [A panel's own stop hides another client's in the same scan](panels-stop-hides-another-clients.md)
- [Panels that write only their own values get exception 6](panels-with-own-values-are-refused.md)
- [With the listed ports, every host took the panels' address](ports-lack-vrrp.md)
- [A press or a force is made after its client has given it up](press-or-force-is-made-after-its-client-gave-up.md)
- [Presses of several clients fail every deploy](presses-starve-a-deploy.md)
- [A pulse stayed on if its end came with a bad value](pulse-with-bad-value-stays-on.md)
- [A start that waits behind its client's own stop follows another client's](queued-start-follows-another-clients-stop.md)
- [Readers blind the panels](readers-blind-the-panels.md)
- [`a <= Level` and `Level >= a` differ for a REAL](real-comparison-depends-on-side.md)
- [Three odd values are marked good](reference-is-exposed-as-its-address.md)
- [An MQTT command went on after its first write was refused](refused-command-goes-on.md)
- [A panel's refused setpoint was refused again and again](refused-setpoint-is-refused-again.md)
- [A removed output stays on within a wider one](removed-output-stays-on.md)
- [The very same write counted twice across a deploy that respelt its tag](repeat-across-a-respelling-deploy.md)
- [A repeat with the tag in another letter case counted twice](repeat-in-other-letter-case.md)
- [A repeat counted twice in the scan that pushed its id out of the ring](repeat-in-the-scan-that-forgets-it.md)
- [A repeat was answered with an anchor that was later than its first attempt](repeat-is-given-a-later-anchor.md)
- [On two networks, reads of a slow controller crowded each other out](repeated-reads-crowd-each-other-out.md)
- [The repeat of a resume lacked `not_lost`](repeated-resume-lacks-flag.md)
- [A replaced edge node's write undid a later command](replaced-node-write-undoes-later-command.md)
- [A restarted host served an undeployed `\[\[expose\]\]`](restarted-host-serves-undeployed-map.md)
- [A spare that had once been silent was passed over, however long it had been back](returned-spare-is-not-asked.md)
- [After a deploy of a shorter period, streams turn stale too soon or too late](samples-go-by-the-described-period.md)
- [`SHR(a + b, 1)` wraps the sum first](shift-of-sum-wraps-early.md)
- [A shutdown says that a host which has ended may still be running](shutdown-misses-a-hosts-answer.md)
- [A pulled cable was blamed on the broker's access list](silent-broker-blamed-on-access.md)
- [A silent name server delayed a host's stop](silent-name-server-delays-host-stop.md)
- [A dead spare throttled writes with a client's own id](silent-spare-throttles-writes.md)
- [Writes to slow controllers kept out an MQTT stop](slow-controllers-fill-the-share.md)
- [A reader's slow subscriptions held up a stop](slow-lists-hold-up-a-stop.md)
- [A slow task missed MQTT pulses](slow-task-misses-mqtt-pulse.md)
- [A speed of -0.0 is no stop, nor is a word's negative stop value for OPC UA](some-stop-values-are-not-recognised.md)
- [A start that has waited in a stalled MQTT node or `vplc-opcua` undoes a later stop](stall-makes-a-start-seem-new.md)
- [A stop drops the setpoints that wait ahead of it](stop-drops-the-setpoints-ahead-of-it.md)
- [The stop of a bit is refused if its word has a stop value too](stop-of-a-bit-is-a-start-of-its-word.md)
- [A Stop press is refused, or expires behind an earlier one](stop-press-is-refused-or-expires.md)
- [On a busy CPU a stop waits behind other clients' handshakes](stop-waits-behind-other-clients.md)
- [Streams end a limited host](streams-end-a-limited-host.md)
- [A host serves fewer large streams than was promised](streams-share-too-little-room.md)
- [Streams took a gigabyte](streams-take-a-gigabyte.md)
- [`vplc subscribe` goes stale when a stand-in takes over](subscribe-misses-a-stand-in.md)
- [A subscription stays stale on a slow link](subscribe-stale-on-slow-link.md)
- [A host that thawed made other hosts' streams stale](thawed-host-blinds-streams.md)
- [The prescan repeats a subroutine for each JSR](the-prescan-repeats-a-subroutine-for-each-jsr.md)
- [A deploy of too many names blinds OPC UA](too-many-names-blind-opcua.md)
- [A panel's turn holds up another client's later commands](turn-holds-up-later-commands.md)
- [A write of a structure could give a member that is an input](wired-member-written-through-its-parent.md)
- [A write of a structure clears another variable](write-clears-a-neighbour-in-a-gap.md)
- [A wrong setting gets a stop refused](wrong-setting-refuses-a-stop.md)

### Deploys

- [A device that a deploy adds loses its `word_order`](added-device-loses-its-word-order.md)
- [Adding a host ended the run of every stopped controller](added-host-ends-stopped-run.md)
- [An OSRI or CTUD that a deploy adds fires at once](added-one-shot-fires-at-once.md)
- [An address in a `DWORD` overwrites another variable after a deploy](address-in-an-integer.md)
- [Variables move under an address in an integer, unasked](address-reaches-an-integer-unseen.md)
- [Axes go on after a time with no scan](axes-go-on-after-a-gap.md)
- [An axis relies on inputs that have no address](axis-reads-inputs-with-no-address.md)
- [`vplc backup --all` saved an old plant with status 0, and nothing at all without etcd](backup-all-goes-by-the-archive-alone.md)
- [A plant that was rebuilt from a host's revision took no deploy](backup-from-a-host-lacks-a-revision.md)
- [A backup's description keeps absolute `keys`, `cache` and `data` paths](backup-keeps-absolute-folders.md)
- [A backup had the member's value of a forced wired output](backup-lacks-forced-wired-output.md)
- [A backup leaves out retained interfaces and references](backup-leaves-out-references.md)
- [A rebuilt plant lacked a file of its program](backup-misplaces-a-file.md)
- [A backup's description named places outside it](backup-names-old-places.md)
- [A whole backup failed where hard links are refused](backup-needs-hard-links.md)
- [A backup of a retained `RTC` of CODESYS ended every host](backup-of-a-clock-ends-hosts.md)
- [A rebuilt plant ran another program](backup-puts-a-file-in-a-shared-folder.md)
- [`vplc backup` replaced a source file, or another controller's backup](backup-replaces-a-program.md)
- [AND, OR and XOR wrapped their operands](bit-operator-wraps-early.md)
- [Cache keeps every program](cache-keeps-every-program.md)
- [Deploys, restarts and restores lost values at the addresses of wired members](carry-loses-wired-values.md)
- [A deployed program runs under a new meaning after an upgrade](changed-meaning-runs-unasked.md)
- [The deployers' clocks chose between revisions](clocks-choose-between-revisions.md)
- [Commands go by an old description, and a shutdown leaves a host running](commands-go-by-an-old-description.md)
- [`--accept-loss` for one variable gave up all values of another controller](consent-ends-the-check-of-seats.md)
- [A controller that comes with a new host does not start by itself](controller-of-a-new-host-does-not-start.md)
- [Three conversions kept or lost too much](conversions-keep-or-lose-digits.md)
- [Copies of the revisions passed for a shared folder](copies-pass-for-a-shared-folder.md)
- [Couplers got each other's outputs after a change](couplers-change-places.md)
- [A cut backup is restored as whole](cut-backup-stays.md)
- [The death of etcd's leader failed a revocation or a deploy](dead-etcd-leader-fails-a-write.md)
- [A slow deploy recorded a number that had been deleted](deleted-number-is-recorded-again.md)
- [A deploy accepted a plant that did not work as described](deploy-accepts-what-does-not-work.md)
- [A deploy gave a false count, failure or advice](deploy-answers-falsely.md)
- [A deploy blames its program for an older fault](deploy-blames-its-program-for-an-old-fault.md)
- [A deploy from an older folder brings back a line that a colleague deleted](deploy-brings-back-a-deleted-line.md)
- [A deploy drops the latched pulses that wait for a slow task](deploy-drops-a-slow-tasks-pulses.md)
- [`vplc coupler` just after a deploy said that the field was not running](deploy-drops-callers-of-a-field.md)
- [An unrelated deploy makes a valid reference NULL](deploy-empties-a-reference.md)
- [A deploy freezes a quick sliced task behind a slow one](deploy-freezes-a-quicker-task.md)
- [A deploy that waits for a drive's quick stop fails with no reason](deploy-hides-its-wait-for-a-drive.md)
- [A deploy to a controller that only waits gives up half a run](deploy-in-a-wait-gives-up-a-run.md)
- [A deploy exits with 0, though the host that would start the controller lacks it](deploy-is-not-on-the-members-disks.md)
- [A deploy with no etcd reached only one machine](deploy-without-etcd-splits-hosts.md)
- [Deploys keep the compiler's memory](deploys-keep-the-compilers-memory.md)
- [An element follows the wrong one of two names of its index](element-follows-the-wrong-name.md)
- [A replacement that is set up as new can lose a deploy](empty-folder-passes-for-new.md)
- [A new instance that its owner's `FB_init` enters in a list never runs](entered-instance-never-runs.md)
- [A full etcd stayed full, and two plants shared keys](etcd-stays-full-or-is-shared.md)
- [A test waited for a full etcd to be healthy](etcd-test-waits-for-health.md)
- [A deploy exited with a bare refusal, though it was recorded](failed-deploy-hides-its-record.md)
- [A deploy that had failed took effect later, with no word of that](failed-deploy-takes-effect-later.md)
- [A failed sync hides that a deploy is recorded](failed-sync-hides-a-recorded-deploy.md)
- [A stopped deploy that lowered the number of seats let an old run start unasked](fewer-seats-start-old-run.md)
- [A field gains two threads for each deploy that adds a controller](field-gains-threads.md)
- [A field ignored revisions that were numbered afresh](field-ignores-renumbered-revisions.md)
- [A field that starts on an edited period trips when that is deployed](field-starts-on-an-edited-period.md)
- [A field takes a revision that the hosts refuse](field-takes-a-refused-revision.md)
- [A hyphen in a file's name spoils tags and the backup](file-name-spoils-a-tag.md)
- [A variable that gets its first address overwrites a retained one](first-address-covers-a-retained-value.md)
- [A first stopped deploy at a desk exited with 0, and the hosts started the old program](first-stopped-deploy-is-on-no-disk.md)
- [One flipped bit in a copy of a revision drove another output](flipped-bit-in-a-kept-revision.md)
- [A folder that cannot tell its base can undo a change](folder-that-cannot-tell-its-base.md)
- [A deploy moved a force to another variable](force-moves-with-an-alias.md)
- [A former host that could start nothing held up a boot without etcd](former-host-holds-up-boot.md)
- [One full disk blocked every deploy, and its host no longer booted](full-disk-blocks-a-deploy.md)
- [A deploy that makes a program larger ends every host that is short of memory](growing-deploy-ends-every-host.md)
- [Each deploy that adds variables leaves two images behind](growing-deploys-keep-two-images.md)
- [A controller that was healed gets no seat on an added host or witness](healed-controller-gains-no-seat.md)
- [A deploy failed if healing moved a primary meanwhile](healing-fails-a-deploy.md)
- [A hidden flag does not share its variable's retention](hidden-flag-lacks-its-variables-retention.md)
- [A deploy to a stopped plant left no event](history-omits-stopped-deploy.md)
- [A deploy fails if a stop or the hosts record a revision meanwhile](hosts-overtake-a-deploy.md)
- [A state is saved under the layout of an earlier program with the same id](id-omits-names.md)
- [The description's `initial` did not reach what is worked out from it](initial-misses-dependants.md)
- [A plant of 0.4.0 that was never deployed does not pair if its `initial` feeds another value](initial-parts-undeployed-hosts.md)
- [An interrupted `backup --all` blocked its folder](interrupted-backup-blocks-its-folder.md)
- [Consent covered losses that nobody saw, and a repeated rollback undid itself](kb13-consent-and-repeated-rollback.md)
- [Stored revisions keep wrong meanings until the next deploy (KB14)](kb14-stored-revisions-keep-old-meanings.md)
- [KB34: whoever could write to a `revisions` folder chose the programs](kb34-revisions-folder-is-unsigned.md)
- [A deploy could succeed with the old program alive](kb9-deploy-succeeds-with-old-program-alive.md)
- [After a hold, `--keep-revisions 2` deleted what a rollback needs](keeping-two-revisions-breaks-the-rollback.md)
- [A kept Stop press lands on a new button at its old bit](kept-stop-presses-a-new-button.md)
- [A kept Stop press lands on another button after a deploy](kept-stop-presses-another-button.md)
- [Two stopped deploys left a controller's last disk unmarked](last-disk-after-two-stopped-deploys.md)
- [With its last disk lost and no etcd, a controller began afresh unasked](last-disk-without-etcd.md)
- [A host that missed the last deploy refuses the right files](late-host-refuses-the-right-files.md)
- [One late host ran the old program after revisions were lost](late-host-runs-a-replaced-line.md)
- [A host that left its seat never took it back by itself](left-seat-is-counted-on.md)
- [A restore starts a stopped Logix motor](logix-restore-starts-a-motor.md)
- [A force with a long name blocks a recorded deploy](long-forced-name-blocks-a-deploy.md)
- [Lost revisions forget a removed controller](lost-revisions-forget-a-removal.md)
- [A grown plant got other seats once its revisions were lost](lost-revisions-move-seats.md)
- [Void healing came back after lost revisions](lost-revisions-revive-void-healing.md)
- [After lost revisions, a grown controller resumed from a host that it had outgrown](lost-revisions-void-the-members.md)
- [Memory that is taken between an offer and its change can end a host](memory-taken-after-an-offer-ends-a-host.md)
- [A machine without its `.known` file believed every revision](missing-mark-lets-any-revision-in.md)
- [A controller that was moved while the plant was stopped ran twice](moved-controller-runs-twice.md)
- [A variable that moved, grew or went overwrote those that it covered](moved-variable-overwrites-those-it-covers.md)
- [A variable that a deploy moved under a wider one got its neighbour's value](moved-variable-under-wider-one.md)
- [A read-only token kept hosts from finishing a deploy](n24-reader-holds-up-deploy.md)
- [A host that regained a seat replaced the running controller](n3-former-host-brings-back-old-run.md)
- [A new global, PROGRAM or list took or reset another variable's value](n31-new-declaration-takes-a-value.md)
- [Each deploy ran every slow task again](n33-deploy-reruns-slow-tasks.md)
- [A restored timer ran from another clock](n34-restored-timer-runs-wrong.md)
- [A backup within the limit could not be made, or restored](n36-backup-within-limit-fails.md)
- [A variable that was no longer retained came back](n37-unretained-variable-comes-back.md)
- [A change from INT to REAL reset a value that fits](n38-integer-to-real-is-reset.md)
- [Mixed signs did not go by value](n40-mixed-signs.md)
- [Conversions wrapped, or kept what they should drop](n41-conversions-wrap.md)
- [PID left its limits](n42-pid-leaves-its-limits.md)
- [Tasks merged, or ran out of order](n45-tasks-merge.md)
- [Operands ran right to left, and names resolved to the wrong thing](n48-order-of-operands-and-names.md)
- [A FOR left its counter's subrange](n49-for-leaves-subrange.md)
- [A host that missed a rollback put the withdrawn program back](n66-stale-host-undoes-rollback.md)
- [An edited description started controllers from initial values](n67-edit-starts-from-initial-values.md)
- [A revision tore down a running controller](n68-revision-tears-down-running-controller.md)
- [`vplc check`, or a deploy that lost a race, deleted a key in use](n69-check-deletes-key.md)
- [A controller that was said to stay safe ran](n70-said-to-stay-safe-but-runs.md)
- [A plant that had grown or shrunk kept its number of seats](n72-seat-count-after-growing-or-shrinking.md)
- [A damaged copy of a revision kept a host from starting](n73-damaged-revision-copy.md)
- [Hosts needed gcc after an upgrade, or from a backup](n74-hosts-need-gcc.md)
- [The period of a controller with a task could not be lengthened](n75-period-with-task-refused.md)
- [A fault named a line of the old revision](n77-fault-names-old-line.md)
- [Writes landed on a tag that a deploy had withdrawn](n92-write-to-withdrawn-tag.md)
- [Replacing a host at its own address failed the deploy](new-host-at-the-old-address.md)
- [A new period delays a slow task](new-period-delays-a-slow-task.md)
- [A deploy just after a takeover gives a further input 0](new-primary-gives-a-further-input-zero.md)
- [After `operate.token` was replaced, hosts with no gcc exited while etcd was down](new-token-voids-the-hosts-code.md)
- [A new variable starts with the value of one that was dropped](new-variable-gets-a-dropped-value.md)
- [After the roll, no backup succeeds beside event tasks whose runs overlap](no-backup-beside-overlapping-events.md)
- [Some changes in the number of hosts need controllers stopped](number-of-hosts-needs-a-stop.md)
- [An old backup from an unfinished deploy is restored by position](old-backup-is-restored-by-position.md)
- [A backup of 0.4.0 shifts an array whose range has moved](old-backup-shifts-an-array.md)
- [A command of the earlier release took a committed plant back to the old rules](old-command-lowers-the-level.md)
- [The earlier release's command put programs back under its own rules](old-command-reverts-language-rules.md)
- [A deploy of the earlier release could be recorded and never finished](old-deploy-cannot-be-finished.md)
- [A field of 0.8.0 follows a revision that the hosts ignore](old-field-follows-an-ignored-revision.md)
- [Going back to files started the first day's program](old-files-replace-a-deployed-program.md)
- [An old data folder does not catch up after lost revisions](old-folder-refuses-a-new-line.md)
- [Amendments from before a rebuild take a controller off its hosts](old-healing-evicts-a-rebuilt-controller.md)
- [Long after lost revisions, a host started nothing while etcd was down](old-number-keeps-a-host-idle.md)
- [A revision that was put back ran again](old-revision-is-put-back.md)
- [An older copy can undo a first revision](older-copy-undoes-a-first-revision.md)
- [One program can keep a whole host from starting](one-program-keeps-a-host-off.md)
- [An OPC UA write can pass after a deploy has forbidden it](opcua-write-after-writable-is-gone.md)
- [A machine with an old description said that the whole plant was well](outdated-desk-overlooks-a-controller.md)
- [A host gave up a controller's only seat on the word of an outdated peer](outdated-peer-costs-a-seat.md)
- [A primary that has missed a deploy mistakes what is a press](outdated-primary-mistakes-a-press.md)
- [The program view keeps its mark and names through a deploy](page-mark-after-a-deploy.md)
- [Members of etcd that are set up apart make no cluster](parted-members-draw-own-ids.md)
- [Permits went by the count of skipped revisions](permits-go-by-revision-numbers.md)
- [With etcd down, a command or a field went by another plant's revision](plants-share-a-cached-revision.md)
- [A revision that prepares a deploy starts the old program under its new meaning](preparatory-revision-approves-a-meaning.md)
- [A whole backup kept hosts from starting](program-folder-takes-in-a-whole-backup.md)
- [Deploys by 0.7.0 leave a folder's base wrong](pull-after-a-deploy-by-070.md)
- [A pull believes the base of a bench or a rehearsal, and overwrites an edit](pull-believes-another-plants-base.md)
- [In a folder from a backup, a pull of a newer EDS file breaks every command](pull-breaks-a-backups-folder.md)
- [A pull goes by a revision that the hosts ignore](pull-goes-by-an-ignored-revision.md)
- [A pull says nothing of a corrected GSDML file](pull-ignores-a-corrected-gsdml-file.md)
- [A pull knows only the files that were compiled](pull-knows-only-compiled-files.md)
- [A pull refuses its own merge, and a deploy an edit beside a change that was rolled back](pull-refuses-its-own-merge.md)
- [A rebuild with etcd numbers couplers' places afresh](rebuild-with-etcd-renumbers-places.md)
- [A plant that was rebuilt from a backup had a controller stopped](rebuilt-plant-begins-stopped.md)
- [A rebuilt plant was lost if a deploy came before its first start](rebuilt-plant-is-lost-after-deploy.md)
- [A rebuilt plant began stopped if a deploy came before its first start](rebuilt-plant-is-stopped-after-deploy.md)
- [A recovery or a rebuild changed what programs meant](recovery-guesses-the-rules.md)
- [Deploying an earlier version again blinded the flight recorder](redeployed-program-blinds-recorder.md)
- [A backup that is too large first takes 200 MB](refused-backup-takes-memory.md)
- [A host that refuses a program for lack of memory uses up what it has left](refused-program-uses-up-the-memory.md)
- [Without etcd or a copy of the revision, `vplc rekey` could lock a host out](rekey-by-outdated-file.md)
- [While etcd was down, `vplc rekey` could go by an outdated revision](rekey-by-outdated-revision.md)
- [`vplc rekey` failed while etcd was down](rekey-needs-etcd.md)
- [A relocation leaves a controller with two primaries](relocation-leaves-two-primaries.md)
- [A removal succeeds while the controller's hosts are silent](removal-succeeds-with-silent-hosts.md)
- [A removed action of code clears a variable of its name](removed-action-clears-a-namesake.md)
- [A removed host that could run nothing held up a boot without etcd](removed-host-holds-up-boot.md)
- [A removed action that is a `VAR_IN_OUT` stays on](removed-in-out-action-stays-on.md)
- [A host did not restart once a controller and its program had left the files](removed-program-keeps-host-down.md)
- [A removed coupler with the same settings made deploys need a stop](removed-twin-blocks-a-deploy.md)
- [After a rename, a pull and a deploy undo a fix or leave an edit behind](rename-and-pull-undo-a-fix.md)
- [A deploy that renames a Stop button drops its kept press](renamed-button-drops-a-kept-stop.md)
- [A renamed plant ran its old program](renamed-plant-keeps-its-old-program.md)
- [A repeated `--rollback --undo` reversed itself](repeated-undo-flips-back.md)
- [A new `after_power_loss = "restart"` started a lost machine after lost revisions](restart-after-lost-revisions.md)
- [A backup and restore change a time of day that is past midnight](restore-changes-a-late-time-of-day.md)
- [A restore counts a forced variable as restored](restore-counts-a-forced-value.md)
- [A restore gives a chart two active steps](restore-gives-two-active-steps.md)
- [A restore went by number where a deploy goes by name](restore-goes-by-number.md)
- [A restore puts a value into an instance that is named like its PROGRAM](restore-into-a-namesake.md)
- [A restore gives a variable the value of a namesake from another list or PROGRAM](restore-into-another-owners-variable.md)
- [A restore leaves ramps, blinkers and steps on the old clock](restore-keeps-the-old-clock.md)
- [A restore lacks a deploy's rules for indexes, charts and hidden state](restore-lacks-the-rules-of-a-deploy.md)
- [A restore leaves a Logix axis running](restore-leaves-a-logix-axis-running.md)
- [A restore, or the release of a force, leaves a button on](restore-or-release-leaves-a-button-on.md)
- [A restore puts a `TON`'s state into a `TOF`](restore-puts-a-ton-into-a-tof.md)
- [A restore sets a member that is now `NON_RETAIN`](restore-sets-unretained-member.md)
- [A restore spoils memory that is declared twice](restore-spoils-overlaid-values.md)
- [A restore takes a list of numbers for the values of an enumeration](restore-takes-numbers-for-names.md)
- [A restore takes a number for a variable that is none now](restore-takes-other-types.md)
- [Restored timers gain the time for which the restore has waited](restore-that-waits-advances-timers.md)
- [A restore that waits for a run undoes a later stop](restore-that-waits-undoes-a-stop.md)
- [A controller that is added again at a standstill runs by itself](return-at-a-standstill-runs.md)
- [A controller that was added again started from initial values on another host](returned-controller-begins-afresh.md)
- [A returned host that was only a spare never vouched for a clean stop](returned-spare-never-vouches.md)
- [Hosts that a deploy brought back started their old run unasked](returning-hosts-start-old-run.md)
- [A revision's number that was given out again ran the old program](reused-revision-number.md)
- [Revisions that were put back made hosts give up the newest state, or blocked every deploy](revisions-put-back-set-a-state-aside.md)
- [A revocation during the holder's deploy left one host on a void revision](revocation-during-a-deploy.md)
- [An axis that a deploy moves lets its old drive coast](rewired-axis-lets-its-drive-coast.md)
- [A rewired controller kept a name's old address](rewired-map-keeps-an-old-address.md)
- [A rollback after an interrupted deploy undid the deploy before it](rollback-after-an-interrupted-deploy.md)
- [A rollback does nothing after a deploy that met healing](rollback-after-healing-does-nothing.md)
- [After a rollback, a new variable starts with a dropped one's value](rollback-forgets-dropped-variables.md)
- [After a recovery, a rollback undoes two deploys and names one](rollback-goes-to-a-namesake.md)
- [A rollback runs an earlier release's program under a new meaning, with no word](rollback-hides-a-new-meaning.md)
- [A rollback after `--rebalance` undid one deploy too many](rollback-undoes-the-wrong-deploy.md)
- [Over a round trip of 56 ms, a new seat does not become a member](seat-never-joins-over-a-long-round-trip.md)
- [A host with no seat serves an outdated Modbus map](seatless-host-serves-old-map.md)
- [What a new instance's `FB_init` writes by `MEMCPY` is undone, unasked](set-up-by-memcpy-is-undone.md)
- [A `setup` register drove an output of a stopped machine](setup-drives-an-output.md)
- [`vplc setup` harmed etcd, or called a machine set up that was not](setup-leaves-etcd-short.md)
- [`SHL(1, 40) > l` and `l < SHL(1, 40)` differed](shift-on-the-left-has-32-bits.md)
- [A shift took its width from its context](shift-takes-width-from-context.md)
- [A shortage of threads ended or hung hosts](shortage-of-threads-ends-hosts.md)
- [A shutdown, a backup or a restore cuts through a sliced run](shutdown-and-restore-cut-a-run.md)
- [A shutdown takes a refused connection for a host that is off](shutdown-takes-a-refusal-for-proof.md)
- [`vplc deploy --sign` was refused between the commit and the next deploy](sign-is-refused-after-the-commit.md)
- [A silent name server held up `vplc stop` for 80 s](silent-name-server-delays-stop.md)
- [A deploy that had waited for a move went by its checks from before](slow-deploy-goes-by-old-checks.md)
- [A slow etcd kept a host from ever taking named tokens](slow-etcd-starves-named-tokens.md)
- [A `*` after a dot in a controller's name is no pattern](star-after-a-dot-matches-nothing.md)
- [A start during a change of period holds up the whole deploy](start-during-a-change-of-period.md)
- [Every start waits for a former period](start-waits-for-a-former-period.md)
- [`vplc stop` brought back an old program](stop-brings-back-an-old-program.md)
- [A stop waited for etcd, or was refused beside many writes](stop-is-held-up-or-refused.md)
- [A controller with no running copy cannot be stopped](stop-of-a-lost-controller.md)
- [A stopped controller made its hosts think that they lacked a revision](stop-passes-for-a-revision.md)
- [A stop that waits for the program does not outlast a deploy or a restart](stop-press-does-not-outlast-a-deploy.md)
- [The old program runs after a deploy with `--stopped`, if etcd is down at the start](stopped-deploy-and-late-etcd.md)
- [A change of program with no run drops a kept Stop press](stopped-deploy-drops-a-kept-stop.md)
- [A stopped deploy took the stand-ins from a healed controller](stopped-deploy-drops-stand-ins.md)
- [`--stopped` gives a lost controller an unattended restart](stopped-deploy-restarts-a-lost-machine.md)
- [A deploy advises a stop of the plant, and is refused again after it](stopped-plant-is-told-to-stop.md)
- [`deploy --stopped` took another program at a host's port for that host, frozen](taken-port-counts-as-frozen-host.md)
- [A TOF that a deploy made a TON was done at once](timer-of-another-kind.md)
- [The trial of a backup restored it into the live plant](trial-of-a-backup-reaches-the-plant.md)
- [A located variable that GET and SET both declare is lost at each restart and deploy](two-located-variables-with-one-path.md)
- [Consent to two losses of two controllers made a revision that nothing could read](two-losses-damage-a-revision.md)
- [One plant's deploy took over another plant in the same folder](two-plants-share-revisions.md)
- [A replacement that is undone can cost a forced resume](undone-replacement-needs-force.md)
- [Amid an upgrade, an alarm advised a deploy that is refused](upgrade-from-files-alarm-misleads.md)
- [A void revision sent a restarted field to its file](void-revision-sends-field-to-the-file.md)
- [An INT that becomes a DWORD turns on 16 bits](widened-int-turns-on-bits.md)
- [A deploy put a wired member's value over a retained variable](wired-member-overwrites-retained.md)
- [A wired output member overwrote an assigned variable within its address](wired-output-covers-variable.md)

### Devices and fields

- [Nothing proves an adapter's outputs, or the age of its inputs](adapters-outputs-are-unproven.md)
- [An axis on a stock device hears of no reboot](axis-misses-a-stock-drives-reboot.md)
- [An output number gets a value that neither of its two writers wrote](bit-test-mixes-two-writers-numbers.md)
- [A busy port 2222 trips another controller's devices](busy-port-stalls-other-devices.md)
- [Two changes of primary in a row trip a device](changes-of-primary-use-up-a-watchdog.md)
- [A forward step of a field's clock tripped couplers](clock-step-trips-couplers.md)
- [Adapters trip when their hosts are cut from them in turn, some seconds apart](cuts-in-turn-trip-adapters.md)
- [Stations trip when their hosts are cut from them in turn, some seconds apart](cuts-in-turn-trip-stations.md)
- [An adapter's dead connection is awaited for a whole `watchdog`](dead-connection-is-awaited.md)
- [A device that is switched off is blamed on the other hosts](dead-device-is-blamed-on-hosts.md)
- [A dead unit with many write requests tripped its neighbour](dead-unit-holds-up-gateway.md)
- [A dead unit trips its neighbours when the controller changes hosts](dead-unit-trips-neighbours-in-a-handover.md)
- [Several dead units kept their neighbour at its safe values](dead-units-hold-up-their-gateway.md)
- [A device's alarm lacks its cause, or has its old name](device-alarm-lacks-cause-or-name.md)
- [A device is read before its `setup`](device-is-read-before-its-setup.md)
- [A device that tripped during a shutdown is not locked at the next start](device-left-on-is-not-locked.md)
- [A line with stock devices is `protected` before its restarted tie-breaker can vote](device-line-is-protected-before-its-tie-breaker-votes.md)
- [A device that is switched on makes its controller `degraded` for 2 s](device-that-comes-up-costs-protection.md)
- [Stock devices kept the watchdog from before a deploy](devices-keep-an-old-watchdog.md)
- [A field that was told to let go misses the rollback](dismissed-field-misses-rollback.md)
- [A drain waits for minutes after an adapter has paused](drain-waits-for-suspect-hosts.md)
- [An early silence and a much later one keep a controller off its host](early-silence-bars-a-host.md)
- [A reset that had failed was carried out later](failed-reset-carried-out-later.md)
- [A failed request in a drain locks nothing](failure-in-a-drain-locks-nothing.md)
- [A field never gets multicast again on a card that has come back](field-does-not-rejoin-multicast.md)
- [A restarted field went back with a restored etcd](field-goes-back-with-restored-etcd.md)
- [Behind a field, status bit 2 never tells of a device's trip](field-hides-a-devices-trip.md)
- [A field that missed a second change of period held outputs long](field-holds-outputs-by-an-old-period.md)
- [A field invents a pulse when a request fails](field-invents-a-pulse.md)
- [A field keeps a revision that was deleted on purpose](field-keeps-a-deleted-revision.md)
- [A field that missed a deploy kept its old `safe` and `stay_safe`](field-keeps-old-safe-values.md)
- [A field's quick restart stopped a motor, and left no trace](field-restart-leaves-no-event.md)
- [A field starves the watchdog of a device whose outputs blink](field-starves-a-blinking-device.md)
- [A field that was stopped in a quiet pause sent no `safe`](field-stop-skips-safe-in-a-pause.md)
- [A field left a removed device on if that was failing just then](field-tries-safe-only-once.md)
- [A field's device pauses for 48 periods after a trip](fields-device-pauses-after-a-trip.md)
- [A primary or field writes on without its filter](filter-is-not-renewed.md)
- [The kernel could deliver a field's last outputs late](frozen-field-resends-once.md)
- [A full TCP table tripped a sound multicast adapter](full-tcp-table-trips-a-multicast-adapter.md)
- [An adapter that holds its outputs is called safe on a new connection](holding-adapter-is-called-safe.md)
- [A device that is added or removed never tries its second address](joining-device-keeps-its-first-address.md)
- [A field with an empty folder unlocked `stay_safe` couplers](kb6-empty-field-folder-unlocks.md)
- [A stateful firewall passes the test of UDP port 2222](knock-passes-a-stateful-firewall.md)
- [If pings were blocked, late inputs counted as fresh](late-inputs-count-as-fresh-without-ping.md)
- [A late or repeated reset releases a later lock of a device](late-reset-releases-a-device.md)
- [A thread for devices that is always a little late hands its controllers over](late-thread-counts-as-stalled.md)
- [A thread for devices that is always a little late hands its controllers over](late-thread-hands-its-controllers-over.md)
- [A device that its field had left got no `setup` and no `safe`](left-device-is-neglected.md)
- [A leftover learner left a cleanly stopped controller `lost`](leftover-learner-hides-clean-stop.md)
- [A locked machine started when it returned to an earlier field](lock-is-lost-on-return-to-a-field.md)
- [A change of primary trips a device with a long `setup`](long-setup-trips-a-device.md)
- [A lossy cable at the devices moves the controller again and again](lossy-devices-move-the-controller.md)
- [A lost Forward_Open keeps a line waiting for 5 s](lost-forward-open-costs-seconds.md)
- [A connection whose grant was lost passed for the old one](lost-grant-passes-for-the-old-connection.md)
- [One lost SYN in a drain trips a device](lost-handshake-trips-a-gateway.md)
- [One lost input packet trips an adapter behind a field](lost-input-trips-an-adapter.md)
- [One ignored ping drops a sound standby](lost-ping-drops-a-sound-standby.md)
- [A lost refusal of a short read leaves a device unlocked](lost-refusal-leaves-a-device-unlocked.md)
- [One lost packet trips a Modbus device on Debian 12's kernel](lost-request-trips-on-older-kernels.md)
- [The manual contradicts itself in 34 places](manual-contradicts-itself.md)
- [Many skipped revisions lock a machine that never left](many-skipped-revisions-lock.md)
- [A move by the second address gives a device two controllers](move-by-second-address.md)
- [A move to another field ends with status 3](move-to-a-field-ends-in-doubt.md)
- [A device that moves away from its hosts gets two writers](moved-device-gets-two-controllers.md)
- [A second scanner hid that an adapter's connection had ended](multicast-hides-a-dead-connection.md)
- [A storm on one network delayed scans on the other](multicast-storm-delays-the-other-network.md)
- [A primary that cannot send to its PROFINET stations, but still hears them, trips them](mute-primary-trips-its-stations.md)
- [Checks of word order, overlap and wiring missed variables](n39-checks-miss-located-variables.md)
- [A field with another map gave each device another's outputs](n51-field-on-another-map-crosses-outputs.md)
- [A locked `stay_safe` machine started with no reset](n52-stay-safe-starts-without-reset.md)
- [A reset started another machine than the one named](n53-reset-reaches-another-coupler.md)
- [One unanswered coil held the later ones on](n54-unanswered-coil-holds-others-on.md)
- [A closed or full log aborted a field, held outputs on, or hung a host](n55-log-aborts-or-blocks.md)
- [Old outputs were switched on after a stop or a trip](n56-old-outputs-sent-after-stop.md)
- [Deploys used up descriptors until the field aborted](n57-deploys-use-up-descriptors.md)
- [Removing a controller with no couplers wedged the field](n58-removed-coordinator-wedges-field.md)
- [Silent or new units starved or tripped their neighbours behind a gateway](n59-silent-unit-starves-neighbours.md)
- [A device that moved between fields had two masters](n60-moved-device-has-two-masters.md)
- [A dead device delayed `safe` for others, or blocked deploys](n61-dead-device-delays-others.md)
- [One missing key kept a whole field from starting](n62-missing-key-stops-whole-field.md)
- [Another unit's answer was taken as inputs, and a wrong echo as safe](n63-wrong-answer-accepted.md)
- [A coupler that was due for removal never returned](n64-removed-coupler-never-returns.md)
- [`vplc up` drove a device beyond loopback after a deploy](n65-up-drives-device-beyond-loopback.md)
- [A host that restarted on an edited file was no protection](n71-restart-on-edited-file.md)
- [With one host of two down, a field's restart lost the controller](n83-field-restart-beside-dead-host.md)
- [A rolling restart lost a multicast adapter's pulses](new-standby-does-not-hear-the-group.md)
- [A deploy that gets no thread for its devices ends every host](no-thread-for-devices-ends-hosts.md)
- [While one device is off, each drain shows the controller as degraded](off-device-makes-drains-degraded.md)
- [The deploy of 0.8.0 takes a newer field for an older one](old-deploy-takes-a-new-field-for-an-older.md)
- [An old output waits in the host's own queue, behind the filter](old-output-waits-in-the-hosts-queue.md)
- [A field without etcd goes on writing to a device that has moved](outdated-field-fights-for-device.md)
- [Outputs ignore the port that an adapter names](outputs-ignore-the-adapters-port.md)
- [Scans that overrun leave the last outputs on](overruns-leave-devices-on.md)
- [A socket that asks for any UDP port can get PROFINET's](own-socket-takes-profinets-port.md)
- [A stock device is missing from the table of couplers](page-leaves-out-stock-devices.md)
- [A deploy that passed a device between controllers exited with 1](passed-device-times-deploy-out.md)
- [A `stay_safe` machine started when its field came back](permit-outlives-a-start.md)
- [The primary's pings use up all that a station answers](primarys-pings-crowd-out-the-standbys.md)
- [A program runs on zeros in place of a new device's inputs](program-runs-without-a-new-device.md)
- [Protected two periods early](protected-two-periods-early.md)
- [A station behind a queue served on old inputs](queued-station-serves-on-old-inputs.md)
- [A field's read-back locks a device that does not answer it](read-back-locks-a-device.md)
- [A `stay_safe` device that reboots during a takeover is not locked](reboot-in-a-takeover-locks-nothing.md)
- [A `stay_safe` motor starts by itself after its device has rebooted](rebooted-device-is-not-locked.md)
- [A removed adapter blocks its own return](removed-adapter-blocks-its-return.md)
- [Fixed: a field switched off a controller's last voter](removed-coupler-is-last-voter.md)
- [A removed device that misses one request is left on](removed-device-is-left-on.md)
- [A removed device wrote over the one that was added at its address](removed-device-writes-over-its-successor.md)
- [A silent device that a deploy removes can stay on](removed-silent-device-stays-on.md)
- [A removed dead unit trips the others behind its gateway for good](removed-unit-trips-its-neighbours.md)
- [Devices that are given by name get each other's outputs](renumbered-devices-swap-outputs.md)
- [A name that gets another address leaves the old device on](repointed-name-leaves-a-device-on.md)
- [On loopback, the rest of a batch left after its deadline](rest-of-a-batch-leaves-late.md)
- [A restarted host tries a removed device for good](restarted-host-tries-a-removed-device-for-good.md)
- [Adapters stop for good when the routing rules go](routing-rules-are-not-renewed.md)
- [An output stayed on behind a dead neighbour](safe-waits-for-dead-neighbour.md)
- [An adapter whose connections keep ending is opened again at once](short-connections-are-reopened-at-once.md)
- [A stock device's `latch` loses the pulses of a short wait](short-wait-drops-a-devices-pulse.md)
- [A shutdown of one host after the other leaves devices on](shutdown-in-turn-leaves-devices-on.md)
- [A shutdown gives `safe` only 1.15 periods](shutdown-leaves-slow-devices-on.md)
- [A slow adapter that ignores TCP is taken for a queue](slow-adapter-with-no-tcp-trips.md)
- [At periods of over 10 s, a primary that is cut from its devices stays](slow-controller-stays-cut-off.md)
- [A slow device whose inputs are needed cannot be added online](slow-device-cannot-be-added.md)
- [A slow neighbour makes a fast device hold for 3.9 periods](slow-neighbour-delays-a-handover.md)
- [A slow spell gives adapters no outputs at all](slow-spell-withholds-adapters-outputs.md)
- [`vplc stop` calls an adapter safe before its timeout](slower-adapter-is-called-safe.md)
- [A device that splits its answers never comes into service on Linux 6.1](split-answers-wait-for-an-ack.md)
- [A field that had missed a rollback switched off the right field's couplers](stale-new-field-dismisses-old-one.md)
- [An old notice switched off a coupler that had come back](stale-notice-switches-off-coupler.md)
- [Stalls of device threads in turn trip the devices](stalls-in-turn-trip-devices.md)
- [A standby tells of reached adapters up to twice as late as it could](standby-answers-with-an-old-look.md)
- [`protected`, though the standby gets no inputs from an adapter](standby-without-adapter-inputs.md)
- [A standby's or tie-breaker's death lost latched pulses](standbys-death-loses-pulses.md)
- [A `stay_safe` coupler needs no reset after a clean restart of a running plant](stay-safe-after-a-clean-restart.md)
- [A `stay_safe` machine started when its device came back](stay-safe-released-without-proof.md)
- [A `stay_safe` machine started by itself after a one-way cut](stay-safe-starts-after-one-way-cut.md)
- [A stop calls the outputs safe while a removed device is still on](stop-calls-a-removed-device-safe.md)
- [A field that was stopped in order drops a motor that has moved](stopped-field-drops-a-moved-motor.md)
- [A primary whose card sends nothing keeps its devices for good](stuck-card-keeps-the-devices.md)
- [A successor does not trip an adapter whose inputs are idle](successor-ignores-idle-inputs.md)
- [A takeover soon after a shorter period froze the devices](takeover-waits-for-an-ended-lease.md)
- [A race of test connections moves controllers with no fault](test-connections-race.md)
- [The tests of the way need up to eight connections](tests-need-eight-connections.md)
- [The hosts' own tests of the way trip Modbus devices](tests-of-the-way-trip-modbus-devices.md)
- [A controller stays on two hosts that hear no inputs, though the third would](two-deaf-hosts-keep-a-controller.md)
- [Two fields fight for a device without end](two-fields-fight-without-end.md)
- [Units that died together tripped a healthy neighbour](units-that-die-together-trip-a-neighbour.md)

### Drills and tests

- [Any hole in a recording excused every early release](any-hole-excuses-early-releases.md)
- [The checker kept the outputs of a program with a longer %Q](checker-keeps-outputs-of-a-longer-program.md)
- [A drill calls a batch counter a lost count](drill-faults-a-batch-counter.md)
- [A drill calls a plant with `stay_safe` late](drill-ignores-stay-safe.md)
- [Two owners beside a host of 0.3.0 (KB3)](kb3-two-owners-beside-0-3-0.md)
- [The checker did not notice a lost force](kb40-checker-misses-a-lost-force.md)
- [A drill counts a regroup that has waited for its turn as unprovoked](late-regroup-counts-as-unprovoked.md)
- [The checker saw a standstill in a controller that had run all along](late-word-passes-for-a-standstill.md)
- [The checker held a dead plant, a faulted program and a lost controller](n104-held-of-a-dead-plant.md)
- [Replay refused sound recordings](n112-replay-refuses-sound-recordings.md)
- [A late answer cleared the bit that says that outputs are safe](n88-safe-bit-clears.md)
- [An overloaded drill passed for a violation](overload-passes-for-a-violation.md)
- [A recording could not be checked without its description](recording-alone-is-not-checked.md)
- [The rehearsal of an upgrade on Ethernet checks no scan](rehearsal-on-ethernet-checks-no-scan.md)
- [A replay refused a sound recording after a change of period](replay-after-a-change-of-period.md)
- [RETAIN on a VAR_EXTERNAL was ignored](retain-on-an-external.md)
- [The survey passes a project that a run refuses](survey-passes-an-unused-librarys-type.md)
- [`vplc verify` failed on a recording without a description](verify-needs-a-keys-folder.md)

### Language

- [A buffered Logix input with no address gets no warning](a-buffered-logix-input-with-no-address-gets-no-warning.md)
- [A negated edge contact is refused](a-negated-edge-contact-is-refused.md)
- [A pointer is NULL until its block's first call](a-pointer-is-null-until-its-blocks-first-call.md)
- [A real outside its integer is clamped where CODESYS wraps](a-real-outside-its-integer-is-clamped-where-codesys-wraps.md)
- [A shifted BYTE lost its bits](a-shifted-byte-lost-its-bits.md)
- [A string index was off by one](a-string-index-was-off-by-one.md)
- [A subrange began at its lowest](a-subrange-began-at-its-lowest.md)
- [A tie rounds to even in OpenPLC 4 projects](a-tie-rounds-to-even-in-openplc-4-projects.md)
- [A TwinCAT network of 50 boxes is refused](a-twincat-network-of-50-boxes-is-refused.md)
- [An add-on instruction runs on after its fault](add-on-runs-on-after-its-fault.md)
- [An address in a block's integer input leads to another variable](address-in-a-blocks-input.md)
- [An address that MEMCPY copies into an integer is not seen](address-in-a-copied-structure-is-not-seen.md)
- [An enumeration hid a variable](an-enumeration-hid-a-variable.md)
- [An unwired Logix input keeps its saved value](an-unwired-logix-input-keeps-its-saved-value.md)
- [An encoder that the program declares absolute forgets its wraps](assigned-absolute-encoder-forgets-its-wraps.md)
- [One reference to a constant keeps its whole array's references out of the backup](backup-leaves-out-sound-references.md)
- [A block with a method can assign its VAR_IN_OUT CONSTANT](block-assigns-its-constant-in-out.md)
- [An instance inherits the state of an unrelated block](blocks-are-related-by-name.md)
- [BRK acts as RET](brk-acts-as-ret.md)
- [A longer string, or a restore, loses the bytes after a string's zero](bytes-after-a-zero-are-lost.md)
- [A deploy takes hundreds of megabytes for a small array](carry-plans-each-element.md)
- [A CFC that runs by its wires is run by its list](cfc-by-its-wires-runs-by-its-list.md)
- [The slave of a slave stops before a limit that it would keep](chained-slave-stops-before-its-limit.md)
- [A closed seat blocks an unattended restart](closed-seat-blocks-restart.md)
- [CODESYS's RTC never starts](codesyss-rtc-never-starts.md)
- [A condition misorders wide strings](condition-misorders-wide-strings.md)
- [A carry converts a value that should keep its bits](conversion-of-an-unchanged-value.md)
- [Conversions of text differed](conversions-of-text-differed.md)
- [A deploy left a method's `VAR_IN_OUT` NULL, with no consent](deploy-empties-a-methods-in-out.md)
- [Renaming an enumerator sent a running machine to its first state](dropped-state-is-not-announced.md)
- [A duration in a string was cut at its first blank](duration-cut-at-a-blank.md)
- [A new value of an enumeration gives each product another's recipe](enumeration-shifts-an-array.md)
- [Code that was excluded from the build ran](excluded-code-runs.md)
- [TwinCAT's exported tasks ran in every scan](exported-task-loses-its-interval.md)
- [A falling edge fired in the first scan](falling-edge-at-the-start.md)
- [A fault routine's writes are undone](fault-routines-writes-are-undone.md)
- [A faulted new step cannot be rolled back](faulted-step-blocks-a-rollback.md)
- [FB_init sees declared values too early](fb-init-sees-declared-values-too-early.md)
- [A Logix FBD block that is wired to itself is refused](fbd-block-cannot-feed-itself.md)
- [FOR ignored a changed end](for-ignored-a-changed-end.md)
- [A force on a Logix word is confirmed and never reaches the coupler](force-misses-wired-bits.md)
- [FRD of an INT from 8000 up is wrong](frd-of-an-int-from-8000-up-is-wrong.md)
- [An `Execute` that stays TRUE through a restart can move an axis](held-execute-after-a-restart.md)
- [A program's id misses the located variables of blocks, and aliases](id-misses-retention-and-aliases.md)
- [In OpenPLC 4 a reset coil cuts off parallel coils](in-openplc-4-a-reset-coil-cuts-off-parallel-coils.md)
- [In OpenPLC 4 a second block reads an old result](in-openplc-4-a-second-block-reads-an-old-result.md)
- [A longer string given to a VAR_IN_OUT is read short, and cut](in-out-cuts-longer-string.md)
- [What a program reads by `p\[i\]` is taken for an address](indexed-pointer-counts-as-an-address.md)
- [A renumbered enumeration shifts an array that it indexes indirectly](indirect-index-shifts-an-array.md)
- [After `ABS`, an infinite real converts to 0 or a negative time](infinite-magnitude-converts-to-zero.md)
- [An inhibited Logix task left its motor on](inhibited-task-is-not-prescanned.md)
- [Packing pragmas were ignored (KB13)](kb13-packing-is-ignored.md)
- [A host that was started on a block with no `word_order` guessed (KB8)](kb8-host-guesses-word-order.md)
- [A variable stays on if a change removes its last association](last-association-leaves-its-variable-on.md)
- [A Latin-1 string changed when it was written back](latin1-text-is-written-as-utf8.md)
- [A `TON` got the state of the program's own timer](library-block-inherits-state.md)
- [A Logix axis that was virtual cannot be switched off](logix-axis-stays-virtual.md)
- [Logix bytes that no member names are lost](logix-bytes-between-members.md)
- [A new Logix program inherits the tags of a removed one](logix-program-inherits-tags.md)
- [A long literal is refused for a constant in-out string](long-text-for-a-constant-in-out.md)
- [Many TO_STRING calls stall the compiler](many-to-string-calls-stall-the-compiler.md)
- [Mixed signs gave other values](mixed-signs-gave-other-values.md)
- [An action that moves to another step stays on](moved-action-stays-on.md)
- [MUX past its end faults in CODESYS files](mux-past-its-end-faults-in-codesys-files.md)
- [A located input of a base block crashed every host](n28-located-input-of-base-crashes-hosts.md)
- [Nested calls overflowed the stack of every host](n29-nested-calls-overflow-the-stack.md)
- [A retained variable with an address, in a block, was lost](n32-located-retain-in-block-is-lost.md)
- [A write or restore changed constants, shifted arrays and cut strings](n35-write-changes-constants-and-cuts-values.md)
- [Initial values were wrong](n43-wrong-initial-values.md)
- [Both branches of a conditional pragma ran](n44-conditional-pragma-runs-both.md)
- [EN and ENO were wrong in three ways](n46-en-and-eno.md)
- [An extension ran its base's code](n47-extension-runs-base-code.md)
- [A new enumerator takes the element of one that is renamed or removed](new-enumerator-takes-an-element.md)
- [A renamed Logix program gets a first scan](new-logix-program-gets-a-first-scan.md)
- [A text with a NUL was cut, and a force of an empty name exited with 0](nul-cuts-a-written-text.md)
- [OpenPLC 4's types were not read](openplc-4s-types-were-not-read.md)
- [OpenPLC 4's retained globals were lost](openplc-flag-is-dropped.md)
- [OpenPLC 3's rungs ran in another order](openplc3-order-of-rungs.md)
- [OpenPLC's DIV by zero faults or gives infinity](openplcs-div-by-zero-faults-or-gives-infinity.md)
- [OR and XOR grouped wrongly](or-and-xor-grouped-wrongly.md)
- [A program's own name hides a library's](own-name-hides-a-librarys.md)
- [A packing pragma was ignored in all places but one](packing-ignored-in-other-places.md)
- [Pasted text gets the standard's meanings](pasted-text-gets-the-standards-meanings.md)
- [A pointer is copied though its target has moved](pointer-copied-though-its-target-moved.md)
- [A pointer follows its variable by the name of a type](pointer-follows-by-type-name.md)
- [A pointer's initial address ignores the inputs of the first call](pointer-ignores-the-first-calls-inputs.md)
- [The prescan faults on a subscript in an FBD block's tag](prescan-faults-in-a-blocks-tag.md)
- [A pull deletes a CODESYS application's task configuration](pull-deletes-a-task-configuration.md)
- [A pull moves an edit into a colleague's new block](pull-moves-an-edit-to-another-block.md)
- [A comparison with a REAL lost the digits of its left side](real-comparison-loses-digits.md)
- [An array of records kept nested BOOLs from the last changes](records-hide-nested-bools.md)
- [A reference stays behind when its element moves](reference-stays-behind-its-element.md)
- [A reference or pointer to a constant becomes NULL in a deploy](reference-to-a-constant-is-emptied.md)
- [A host that has refused a program for lack of memory ends a moment later](refused-program-still-ends-a-host.md)
- [A removed instance leaves its action on](removed-instance-leaves-its-action-on.md)
- [A renamed base block or PROGRAM loses its `VAR_STAT`](renamed-base-loses-statics.md)
- [A renamed block dropped its located and static variables](renamed-block-drops-outputs.md)
- [A restore is refused after two like enumerations are renamed](restore-refuses-twin-enumerations.md)
- [A restore reorders an array that only shares its TYPE with another](restore-shuffles-an-unrelated-array.md)
- [A rounding error reverses the current direction](rounding-reverses-a-direction.md)
- [Pointers and wider variables missed a variable that shared a member's memory](shared-variable-leaves-its-area.md)
- [A shortened Logix string keeps its length](shortened-logix-string.md)
- [A sliced task undoes what others wrote to the other bits of an output word](sliced-task-undoes-other-bits.md)
- [A short function takes minutes to compile once it is in a slow task](sliced-unit-compiles-for-minutes.md)
- [Slow task loses latched pulses](slow-task-loses-latched-pulses.md)
- [A slow task misses presses, by its kind or its way of reading them](slow-task-misses-presses-by-its-way-of-reading.md)
- [Some ordinary text of CODESYS is refused](some-ordinary-text-of-codesys-is-refused.md)
- [Some text of OpenPLC 3 is refused](some-text-of-openplc-3-is-refused.md)
- [A start drops a retained chart's active step, and the batch never ends](start-drops-an-active-step.md)
- [A start narrows a negative count unasked, unless it is an array's first](start-narrows-a-later-counter.md)
- [A step cannot have a stand-in's variable as its action](step-cannot-name-a-stand-ins-variable.md)
- [A stopped controller cannot drop a chart whose action is on](stopped-chart-keeps-its-action.md)
- [A Logix tag named `True` cannot be restored](tag-named-true.md)
- [The warning of an unwired input can be dropped](the-warning-of-an-unwired-input-can-be-dropped.md)
- [Times kept signs and fractions](times-kept-signs-and-fractions.md)
- [TwinCAT's MC_Stop loses its hold in a bounce](twincat-stop-loses-its-hold.md)
- [An unfinished stand-in runs if its lines end in a lone CR](unfinished-stand-in-with-old-line-ends.md)
- [An unrelated block inherits running state](unrelated-block-inherits-state.md)
- [A user-defined major fault of Logix is a plain call](user-defined-fault-is-a-plain-call.md)
- [A value that is read through two pointers passes for an address](value-behind-two-pointers-passes-for-an-address.md)
- [Three vendors' forms were refused, or got no clear message](vendors-forms.md)
- [A waiting move is dropped for one that is buffered later](waiting-move-is-dropped.md)
- [A member at %M undid assignments to that memory](wired-memory-undoes-assignment.md)
- [A renumbered enumeration shifts an array that it indexes as a number](worked-out-index-shifts.md)
- [Written text ignores `strings = "windows-1252"`](written-text-ignores-strings.md)

### Links

- [An added link resends a large one](added-link-resends-a-large-one.md)
- [A PROGRAM that is added to a receiver puts a held link back to `initial`](added-program-resets-a-held-link.md)
- [A button that a link once took stays on](button-that-a-link-once-took-stays-on.md)
- [A chain of new links takes minutes to deploy](chain-of-links-deploys-slowly.md)
- [The first deploy with new rules breaks the link of an array that an enumeration bounds](change-of-rules-breaks-a-named-link.md)
- [Dead senders block drains](dead-senders-block-drains.md)
- [A held link that is added in a stop is not waited for](held-link-added-in-a-stop.md)
- [Held link runs on a declared value](held-link-runs-on-a-declared-value.md)
- [A host that has missed a sender's move takes the receiver, and stops it](host-that-missed-a-move-stops-a-receiver.md)
- [A link's held value was outside the memory checksum](kb12-held-value-outside-checksum.md)
- [A program ran on a new coupler's zeros, or a changing link's old value](kb7-new-coupler-or-link-unawares.md)
- [A safety module's output keeps its saved TRUE](left-out-safety-output-stays-on.md)
- [While a deploy reorders an enumeration, a valid link gives another product's element](link-gives-another-products-element.md)
- [A link's target could be written by way of its structure](link-target-written-through-parent.md)
- [A link to a wired output member did nothing](link-to-output-member-does-nothing.md)
- [Replay crashed on a controller that receives a link](n106-replay-crashes-on-links.md)
- [A write that was sent once counted twice, and a `start` undid a later `stop`](n13-change-sent-once-counts-twice.md)
- [A machine ran on a dead or removed interlock](n79-dead-or-removed-interlock.md)
- [A link to a missing controller gave no message](page-hides-a-missing-controller.md)
- [A receiver comes back late after an outage](receiver-returns-late.md)
- [A ring's rehearsal had an old time of day](rehearsal-has-an-old-time-of-day.md)
- [A removed link stays valid after a restart, or under a new name](removed-link-outlives-a-restart.md)
- [A ring faults in a rehearsal](ring-faults-in-a-rehearsal.md)
- [A ring of links started motors on old values](ring-starts-on-old-values.md)
- [A ring started, halted and started again](ring-starts-twice.md)
- [A sender's first shorter period cuts its links](shorter-period-cuts-a-senders-links.md)
- [Slow lanes get a fifth of the link](slow-lanes-get-a-fifth-of-the-link.md)
- [A link's receiver stays on a host that is deaf to full packets](small-mtu-halts-a-receiver.md)
- [A takeover resends a whole table, and its receivers halt](takeover-resends-a-large-link.md)
- [Takeover resends whole links](takeover-resends-whole-links.md)
- [Undoing half a run also undid writes, forces and what a link had sent](undoing-a-run-undoes-more.md)
- [A machine ran on a new interlock whose sender was lost](unheard-link-halts-nothing.md)
- [Adding or removing one vital link needs its receiver stopped](vital-link-needs-a-stop.md)
- [A wired output member hid values of the variables within it](wired-output-hides-its-variables.md)
- [A write message sends 0 after a restart, and before it has run](write-message-forgets-its-value.md)
- [A write message that goes nowhere gets no warning](write-message-to-nowhere.md)

### Starts and disks

- [An absolute encoder forgets its wraps in a restart](absolute-encoder-forgets-its-wraps.md)
- [Adding a host and then removing another, both while stopped, can need a forced resume](add-then-remove-needs-force.md)
- [A host takes another host's disk for its own sound one](another-hosts-disk-passes-for-its-own.md)
- [`vplc backup --all` failed for an empty folder in a parent that is not the user's](backup-all-refuses-an-empty-folder.md)
- [A change drops a stored action, or leaves it on for good](change-strands-a-stored-action.md)
- [SEL and MUX wrapped a choice before it was stored](choice-wraps-early.md)
- [A clean stop on a full disk lost scans, with exit status 0](clean-stop-beside-full-disk.md)
- [With a clock that is behind, a resume said "saved 0.0 s ago", and did not name an empty disk](clock-behind-hides-loss-in-resume.md)
- [A rebuilt plant with no `name` lacked its machine code](code-is-signed-for-a-folders-name.md)
- [Beside full disks, a stop or start acts but fails after 10 s](commands-wait-for-a-full-disk.md)
- [A confirmed press for a slow task is lost in a power cut](confirmed-press-is-lost-in-a-power-cut.md)
- [A copy of the disks that is put back a second time starts the machine](copy-put-back-twice-runs.md)
- [A cut-off host advised a forced resume of a running controller](cut-off-host-advises-force.md)
- [Cycles repeated after a resume if the calendars had gone back](cycles-repeat-after-a-clock-is-set-back.md)
- [Cycles begin again when a resume finds no state at all](cycles-repeat-after-all-state-is-lost.md)
- [A host refused its newest data folder, and advised overwriting it](data-option-folder-is-refused.md)
- [A log is not written anew if its folder was deleted](deleted-folder-gets-no-log.md)
- [A deploy beside a hung disk blocks every write](deploy-beside-a-hung-disk.md)
- [A deploy on a slow disk kept `vplc stop` from stopping the machine](deploy-on-slow-disk-blocks-stop.md)
- [A controller whose last state was only on drained hosts never started](drained-hosts-never-start.md)
- [A host that lost its `--data` went back to old values](dropped-data-option-brings-back-old-values.md)
- [An earlier `start` or `resume` undid a later, confirmed `stop`](earlier-start-undoes-later-stop.md)
- [An edit that meets a state of 0.6.0 shifts what was stored by number](edit-during-an-upgrade-shifts-values.md)
- [Standbys that an edit adds stand in for the only disk](edited-in-standbys-stand-in.md)
- [An EDS file in UTF-8 has garbled names](eds-in-utf8-is-garbled.md)
- [A host exits with 0 though a controller will need a resume](failed-shutdown-exits-with-0.md)
- [After a failed sync and a restart, a host appends behind a hole](failed-sync-poisons-the-log.md)
- [A fault reached the disks up to 0.6 s late](fault-is-saved-late.md)
- [The resume of a fault sets `LOST_SCANS()` to 0](fault-resume-forgets-lost-scans.md)
- [A first start beside a slow disk can end as lost](first-start-beside-a-slow-disk.md)
- [A force that no disk has is confirmed](force-on-no-disk-is-confirmed.md)
- [A retained button that was forced stays on after a restart](forced-button-stays-on-after-a-restart.md)
- [A forced resume succeeded, and the program never ran](forced-resume-beside-a-doubted-log.md)
- [A force is gone after a shutdown or a new run, and the machine runs](forces-vanish-at-a-start.md)
- [Another plant's disk brought its program and its tokens](foreign-disk-brings-more-than-its-log.md)
- [Another plant's disk won a resume over two good ones](foreign-disk-wins-a-resume.md)
- [A former host's disk undoes confirmed writes](former-host-undoes-writes.md)
- [A host does not start if its cache has no room for a program's code](full-cache-keeps-a-host-off.md)
- [A nearly full disk made a host exit at every start](full-disk-keeps-host-from-starting.md)
- [A host with a full disk keeps its copies, so no write is confirmed](full-disk-keeps-its-copies.md)
- [A host with a full disk started the withdrawn program](full-disk-starts-withdrawn-program.md)
- [A returning host overwrites the values that a forced resume gave up](given-up-values-overwritten.md)
- [A controller that grew from one or two hosts starts from one bad disk](grown-controller-runs-from-one-old-disk.md)
- [The history cut off a resume's warning](history-cuts-off-answer.md)
- [A stop is confirmed by hosts that do not hold the controller](hold-counts-the-wrong-hosts.md)
- [A hold with the hosts off makes `vplc check` list no changed lines](hold-hides-changed-lines.md)
- [A hold waits behind deploys and disks, or records hundreds of revisions](hold-is-a-revision.md)
- [A hold is ignored or forgotten once the revisions are lost](hold-lost-with-revisions.md)
- [A hold is confirmed on one disk of two](hold-on-half-of-the-disks.md)
- [A hung disk keeps a host from stopping](hung-disk-keeps-a-host-from-stopping.md)
- [One spare whose disk hangs stops all healing of a controller](hung-disk-stalls-healing.md)
- [The old run after a forced resume (KB2)](kb2-old-run-after-forced-resume.md)
- [The suite's audit ignored a resume after one fault](kb38-audit-ignores-a-needed-resume.md)
- [Two families had been narrowed to pass (KB39)](kb39-narrowed-families.md)
- [A changed seat and a forgetful disk began a first run (KB4)](kb4-first-run-beside-a-silent-state.md)
- [A controller that was left out of the plant for one run came back `lost`](left-out-controller-comes-back-lost.md)
- [The log is as large as if every variable were retained](log-keeps-whole-images.md)
- [A controller that is down to one host cannot be resumed from an older log](lone-controller-cannot-be-resumed.md)
- [A controller that gave up its standbys needed a forced resume](lone-disk-seems-old-after-a-rebuild.md)
- [After a longer period, spares get no receipts](longer-period-stops-the-receipts.md)
- [One bad disk and a late host started an old run](n1-bad-disk-restarts-old-run.md)
- [One `vplc resume --lost` started stopped machines, and hid what was lost](n10-resume-lost-starts-stopped.md)
- [A drill of a power cut passed disks that lost everything](n105-power-cut-excuses-empty-disks.md)
- [`resume --lost` started a stopped controller whose hosts were only slow](n11-resume-lost-starts-slow-controller.md)
- [`check` and `doctor` passed what cannot hold](n110-check-and-doctor-go-by-the-median.md)
- [A repeated resume or undrain undid a later stop or drain](n12-repeated-resume-undoes-stop.md)
- [A hung disk kept `vplc stop` from stopping the machine](n17-hung-disk-blocks-stop.md)
- [A host replaced in a stopped plant vouched for an old run](n2-replaced-host-starts-old-run.md)
- [`vplc watch` went blind when the primary moved, and exited with 0 on a full disk](n25-watch-goes-blind.md)
- [A disk from before a rebuild ended the live run](n4-old-disk-undoes-rebuilt-plant.md)
- [Writes went into a renamed or cut log](n5-rotated-log-loses-writes.md)
- [One disk confirmed a write, and came back old (KB1)](n6-last-host-confirms-alone.md)
- [A superseded run confirmed a write](n7-old-run-confirms-after-forced-resume.md)
- [A start that never ran left controllers lost (KB16)](n8-interrupted-start-needs-resume.md)
- [A restart cleared a fault](n81-restart-clears-fault.md)
- [A new `data` folder lost every retained value](new-data-folder-loses-values.md)
- [A resume counts a controller's new hosts among the disks that had its writes](new-hosts-counted-as-disks.md)
- [New hosts count as lost disks after a power cut](newcomers-count-as-lost-disks.md)
- [After the commit, a host of 0.7.0 refuses a resume and blames the others](old-host-refuses-a-resume.md)
- [An old log passed for the latest if the clock was behind at the copy](old-log-passes-when-clock-is-behind.md)
- [The members on a disk from before a rebuild end the controller, or block its resume](old-members-end-a-rebuilt-controller.md)
- [A host that was removed long ago counted as a missing disk](old-removal-counts-again.md)
- [A room that had been down restarted from its old values](one-room-restarts-from-old-values.md)
- [One slow or hung disk of three blocks every write and stop](one-slow-disk-blocks-writes.md)
- [The question before a resume hid what is reset](page-resume-question.md)
- [A part of a removed controller's file keeps the last room of a disk](part-of-a-file-fills-the-disk.md)
- [A program's folder took in vplc's own files](program-folder-takes-in-copies.md)
- [A pull drops a new file if the other side has renamed its folder](pull-drops-a-new-file-of-a-renamed-folder.md)
- [A change of period hides the replacement of one host of two](rebuild-hides-replacement.md)
- [A renamed MC_Stop holds its axis for good](removed-block-keeps-its-axis.md)
- [Removing a silent host can leave a confirmed write on one disk](removed-host-leaves-one-disk.md)
- [A cut during a host's replacement makes two majorities](replacement-makes-two-majorities.md)
- [MC_Reset is done with no power](reset-is-done-with-no-power.md)
- [A restart drops a kept Stop press whose button is gone](restart-drops-a-stop-whose-button-is-gone.md)
- [An unattended restart misses a stop that only the last host had](restart-misses-the-last-hosts-stop.md)
- [A restore that is on one disk only does not say so](restore-on-one-disk-is-silent.md)
- [Amid an upgrade, a resume waited for a host that was up](resume-amid-upgrade.md)
- [A resume after a new period blamed every sound disk](resume-blames-sound-disks.md)
- [After a restart, a resume denies what a fault routine wrote](resume-denies-a-fault-routines-writes.md)
- [A resume starts a stopped machine](resume-ends-a-stop.md)
- [A resume that failed for full disks gave another reason](resume-hides-full-disks.md)
- [The id of a lost controller's resume had no anchor](resume-id-has-no-anchor.md)
- [A fault's resume tore a client's write](resume-of-fault-tears-a-write.md)
- [A returned host that had been a spare since counted as a lost disk](returned-spare-counts-as-lost-disk.md)
- [A returning host vouched for its old state in its first moments](returning-host-answers-too-early.md)
- [An empty disk catches up too early, or never](seat-catches-up-wrongly.md)
- [After two moves, new hosts stand in for the only disk](second-move-lets-new-hosts-stand-in.md)
- [A second shutdown keeps a whole plant stopped](second-shutdown-keeps-the-plant-stopped.md)
- [A shorter period hid a stale disk from a resume](shorter-period-hides-a-stale-disk.md)
- [A shutdown is silent about two failed disks of three](shutdown-is-silent-about-failed-disks.md)
- [A faulted controller with a long period could not be resumed over HTTP](slow-controller-cannot-be-resumed.md)
- [A power cut loses two seconds, with no alarm before it](sluggish-disk-raises-no-alarm.md)
- [A start drops a stored value that has lost its `RETAIN`](start-drops-what-lost-its-retain.md)
- [Beside a standby whose disk is full, a stop has no outcome](stop-beside-a-full-disk.md)
- [A stop that one disk has is undone by its rollback](stop-on-one-disk.md)
- [`vplc check` takes a `stop_value` that the variable cannot hold](stop-value-that-cannot-be-held.md)
- [Removing a standby's host from a stopped plant left a write on one disk, unmarked](stopped-removal-leaves-one-disk.md)
- [The survivor of two hosts confirms writes on one disk](survivor-confirms-on-one-disk.md)
- [A start on a full disk cast doubt on the next, and a drill wiped the tally](tally-doubts-a-sound-log.md)
- [A thawed, deposed owner overwrote a newer disk](thawed-owner-overwrites-newer-disk.md)
- [Writes are lost if two disks go back](two-disks-go-back.md)
- [The simulator reported a lost write and a wrong time, and both were false](two-false-findings-of-the-simulator.md)
- [The repeat of a write that a forced resume undid stays `unknown`](undone-write-stays-unknown.md)
- [An added controller does not start if one of its hosts has never had a seat](unused-host-holds-up-a-new-controller.md)
- [`vplc up` begins afresh if its volume is not mounted](up-formats-an-unmounted-volume.md)
- [With whole images, a disk that is slower than a period confirms no write](whole-images-confirm-no-write.md)

### Status and history

- [A member that is made `NON_RETAIN` while the plant is off keeps its value](added-non-retain-is-ignored.md)
- [Captures and the program view miss values of wired tags](captures-miss-wired-values.md)
- [Captures could take a host past 256 MB](captures-past-256-mb.md)
- [One capture condition hides another](condition-hides-another.md)
- [Condition past the rate leaves no trace](condition-past-the-rate-leaves-no-trace.md)
- [A confirmed command can be missing from the history](confirmed-command-lacks-its-event.md)
- [`needs_consent` never ended in the history](consent-alarm-never-ends.md)
- [A continuous task, or one with SINGLE, misses latched pulses and trips](continuous-task-misses-pulses-and-trips.md)
- [Cut off host lists no conditions](cut-off-host-lists-no-conditions.md)
- [A cut-off primary with `hold_inputs` says `protected`](cut-off-primary-says-protected.md)
- [A dead rack left a host out of the history](dead-rack-leaves-host-untold.md)
- [Beside two event tasks a deploy never takes effect](deploy-beside-event-tasks-never-ends.md)
- [A drive floats during a slow task's first run](drive-floats-in-a-first-run.md)
- [The list gave no reason for a dropped capture](dropped-capture-has-no-reason.md)
- [`/v1/events` said too early that there were no more](events-end-too-early.md)
- [One failed read of a station's diagnoses was taken for none](failed-read-hides-a-diagnosis.md)
- [A fault's event named the line of an older source](fault-event-has-old-line.md)
- [A faulted controller faults again in the history at each start](fault-is-told-again-at-each-start.md)
- [The fault page promised more than the known issues allow](fault-page-promises-too-much.md)
- [Firewall hides a dead network](firewall-hides-a-dead-network.md)
- [Folded events took another kind's name](folded-events-change-kind.md)
- [Healing tells of a move as it begins, and nothing tells that it is over](healing-is-told-before-it-is-done.md)
- [A controller's history hid every fault after the first](history-hides-later-faults.md)
- [The history keeps a deposed primary's word that the line waits](history-keeps-a-deposed-primarys-word.md)
- [The history repeats an address](history-repeats-an-address.md)
- [The history tells of a loss while the controller runs beyond a cut](history-tells-of-a-loss-beyond-a-cut.md)
- [`vplc status` took over a second, and showed a slow host as down](kb32-slow-status.md)
- [A kept capture could lack its event, or be counted for each host](kept-capture-is-miscounted.md)
- [`latch` drops the edges of a short halt](latch-drops-edges-of-a-short-halt.md)
- [A longer period empties the capture of a fault just before it](longer-period-empties-a-capture.md)
- [A host on a lossy link fetches one page of the history for ever](lossy-host-fetches-the-history-for-ever.md)
- [The history tells of a loss just after the start that ended it](lost-is-told-after-a-start.md)
- [One lost packet makes the status call a sound host down](lost-packet-shows-a-host-down.md)
- [The metrics lacked a cut-off host, and kept the lock of a removed coupler](metrics-differ-from-status.md)
- [The edge node flapped for ever, with no lasting alarm](n102-edge-node-flaps.md)
- [A line that halted for its standby had no alert and no event](n107-halt-for-standby-is-untold.md)
- [The history left out a loss, a fault and a controller's events, and invented a fault](n108-history-omits-and-invents.md)
- [One alert was lost, and another was false](n109-lost-and-false-alerts.md)
- [A torn audit line spoiled the next, and a stranger put terminal controls into `vplc events`](n27-torn-audit-line-and-controls.md)
- [The status said `protected` of an empty standby](n84-protected-by-empty-standby.md)
- [One stop of a lost controller is six events](one-hold-is-six-events.md)
- [The page advises draining every healthy host](page-advises-draining-sound-hosts.md)
- [The page calls the outputs of a starting controller safe](page-calls-a-starting-controller-safe.md)
- [The page says both that a machine may be moving and that its outputs are safe](page-calls-unknown-outputs-safe.md)
- [The page's buttons acted late through a frozen host](page-change-waits-in-frozen-host.md)
- [A demo of the example line has empty pictures](page-demo-without-pictures.md)
- [Seven smaller faults of the page](page-has-small-faults.md)
- [The page did not report a Stop that failed after its page was left](page-hides-a-failed-stop.md)
- [The page showed a host that kept freezing as well](page-hides-a-freezing-host.md)
- [The page hides repeated freezes](page-hides-repeated-freezes.md)
- [Tags are slow and mislabelled at a period of 5 s](page-is-slow-at-long-periods.md)
- [The page called a running controller stopped](page-keeps-a-stops-answer.md)
- [A capture was shown with the live program's rungs](page-keeps-live-rungs.md)
- [The page said that a host was not killed, and it died](page-kill-without-an-answer.md)
- [One controller's capture conditions were shown on another](page-mixes-capture-conditions.md)
- [A new capture opened out of view on a tablet](page-opens-a-plot-out-of-view.md)
- [On the second network, the page read through the dead one](page-reads-through-the-dead-network.md)
- [The keyboard could not reach older captures](page-reorders-captures.md)
- [The page said seven things that were not so](page-says-what-is-false.md)
- [A short name of a host was too small to tap](page-short-host-names.md)
- [A stop that could not make outputs safe looks like a success](page-shows-an-unsafe-stop-as-a-success.md)
- [A confirmed press has no edge, since the pause before it was lost](press-has-no-edge-after-a-stop.md)
- [Pulses of two tags in one command lose their order](pulses-of-one-command-lose-their-order.md)
- [Removed controllers captures](removed-controllers-captures.md)
- [A renamed or added event task runs with no edge](renamed-event-task-runs.md)
- [The history told a retried call twice](retried-call-is-told-twice.md)
- [Returning host brings back conditions](returning-host-brings-back-conditions.md)
- [Saved captures vanished after descriptors had run out](saved-captures-vanish.md)
- [A saved capture came back short with no warning](short-capture-gives-no-warning.md)
- [A host that is slow to exit is started again after a shutdown](shutdown-is-undone-by-a-slow-exit.md)
- [A silent name server held up the status and a stop](silent-name-server-holds-up-status.md)
- [A station that needs over 10 s to get ready never connects](slow-station-never-connects.md)
- [Slow task misses the trip bit](slow-task-misses-the-trip-bit.md)
- [If one of two networks drops full packets, commands never change over](small-mtu-blinds-commands.md)
- [One stale moment froze the time stamps](stale-moment-freezes-times.md)
- [A Start is made after a later confirmed Stop](start-is-made-after-a-later-stop.md)
- [The status has no alarm for a device that dead hosts have left on](starting-controller-hides-a-device-left-on.md)
- [The status called a running controller `starting`](starting-while-it-runs.md)
- [A station gets another's connection and parameters](station-gets-anothers-parameters.md)
- [A status can lag behind the outputs, or run ahead of them](status-lags-or-leads.md)
- [The status shows the period of the local file](status-shows-the-files-period.md)
- [A lost answer and a takeover end a station's alarms](takeover-ends-a-stations-alarms.md)
- [After a clock was ahead, the page showed no trips](trips-hidden-after-a-fast-clock.md)
- [What changed takes 800 mb](what-changed-takes-800-mb.md)

### Takeovers

- [An input that the program assigns was scaled again](assigned-input-is-scaled-again.md)
- [An axis is not told that its position has another source](axis-is-not-told-of-another-source.md)
- [Check passes a slow scan](check-passes-a-slow-scan.md)
- [A copy kept claiming a controller that ran well elsewhere](claim-with-no-voters-never-ends.md)
- [A controller with no couplers showed as protected while one death would lose it](coordinator-protected-with-no-witness.md)
- [A deploy of first standbys ends before they have a copy](deploy-ends-before-the-first-standby.md)
- [A drain hung while one line's couplers were off](drain-hangs-while-couplers-are-off.md)
- [With all couplers off, the drain of a standby's host never ended](drain-never-ends-with-couplers-off.md)
- [A drained host becomes a standby at the next takeover](drained-host-takes-a-copy.md)
- [A host's earlier trip hides the trip of its next takeover](earlier-trip-hides-a-later-one.md)
- [Controllers with no standby waited many seconds for one](first-standby-waits-for-turns.md)
- [A further input reads 0 after an online change](further-input-reads-zero.md)
- [Healing can stall if a host dies while a seat goes back](healing-stalls-while-a-seat-goes-back.md)
- [A controller was `lost` while its heir was about to take over](heir-passes-for-lost.md)
- [A record that was held back made the outputs late](held-record-delays-the-outputs.md)
- [A deposed primary records a trip that no coupler made](history-tells-of-a-trip-that-never-was.md)
- [Host needs both cards to start](host-needs-both-cards-to-start.md)
- [A host that has missed a move takes the tie-breaker away](host-that-missed-a-move-takes-the-vote.md)
- [A controller says `lost`, and then goes on by itself](kb10-lost-goes-on-by-itself.md)
- [A late echo was taken for that of the next test](kb11-late-answers.md)
- [A host's name that moved to another address was never followed](kb24-name-that-moves.md)
- [A route that once led elsewhere ended the test of UDP port 2222](late-address-ends-the-knocks.md)
- [A late scan gives a continuous task its whole slice](late-scan-waits-for-a-continuous-task.md)
- [`verify` called a sound run broken beside a spare that does not record](learner-passes-for-unrecorded-standby.md)
- [A line runs on while its only standby could not take over](line-runs-on-with-a-cut-off-standby.md)
- [The status shows a coupler's lock only while the program runs](lock-is-hidden-while-stopped.md)
- [A watchdog of over 65,535 periods was cut short](long-watchdog-cut-short.md)
- [A lossy path to the couplers moves lines away and back without end](lossy-path-moves-lines-without-end.md)
- [Lost records put the repeats of frames past the watchdog](lost-records-put-repeats-off.md)
- [A moved input keeps the old sensor's value](moved-input-keeps-its-value.md)
- [An MQTT pulse stayed on if the standby died amid it](mqtt-pulse-stays-on-without-a-standby.md)
- [`trace`, `replay` and `verify` gave wrong names, values and blame](n111-wrong-names-values-and-blame.md)
- [A stall of 1.8 periods and one death lost a controller](n113-short-stall-then-death.md)
- [One stuttering host of two trips couplers](n114-stuttering-host.md)
- [One endless loop stalled every host in turn](n30-endless-loop-stalls-every-host.md)
- [A drain beside a closed seat hung](n76-drain-beside-closed-seat.md)
- [A program ran on old inputs after a gap, or on zeros after a restart](n80-old-inputs-after-a-gap.md)
- [Timers ran ahead of the clock when scans overran](n82-timers-run-ahead.md)
- [A controller that waited for a standby could not be read or stopped](n85-wait-for-standby-serves-nobody.md)
- [One long scan was thrown away again and again](n86-long-scan-never-lands.md)
- [Small reads of a large program caused takeovers](n87-small-read-copies-image.md)
- [A wired input stayed good while its coupler was dead](n93-wired-input-stays-good.md)
- [With all couplers off, a primary took no witness though another rack answered](no-witness-though-another-rack-answers.md)
- [A notice switched off the wrong coupler](notice-switches-off-wrong-coupler.md)
- [After a port had been down, a takeover took old frames for new](old-frames-wait-behind-an-error.md)
- [A server from before a rebuild took couplers, and served an old Modbus map](old-server-after-a-rebuild.md)
- [One port segment takes a hosts network](one-port-segment-takes-a-hosts-network.md)
- [A lane took its own scan for trouble](own-scan-counts-as-lag.md)
- [Two parted copies hold outputs on, take no stop and fill no free host](parted-copies-depose-each-other.md)
- [A pause in reading lost latched pulses, and nothing told](pause-in-reading-loses-pulses-untold.md)
- [A new program ran on zeros in place of a new coupler's inputs](program-runs-on-a-new-couplers-zeros.md)
- [Protected with a mute primary](protected-with-a-mute-primary.md)
- [Protected without a tie breaker](protected-without-a-tie-breaker.md)
- [Rack warning ends early](rack-warning-ends-early.md)
- [The ration of recruits stops lines that need a standby, and outlasts a shutdown](ration-stops-lines-that-need-a-standby.md)
- [The manual said that a released input always keeps its forced value](released-force-on-silent-input.md)
- [A removed coupler kept its controller from starting](removed-coupler-refuses-a-start.md)
- [Replacing a device's coupler deadlocked the deploy](replaced-coupler-deadlocks-deploy.md)
- [Replacing a coupler stopped the line](replaced-coupler-stops-slow-line.md)
- [A `stay_safe` coupler that was replaced during a stop could need a reset](replaced-stay-safe-coupler-is-locked.md)
- [A replay took any wiring that gave the recorded outputs](replay-takes-any-wiring.md)
- [A reset from before a rebuild could be replayed](reset-replayed-after-a-rebuild.md)
- [After an outage of the hosts' network, a restart beats a standby that has every scan](restart-beats-a-live-copy.md)
- [A restarted field does not drive a coupler whose removal is held up](restarted-field-leaves-a-leaving-coupler.md)
- [A port that had left and come back passed no PROFINET frame or ARP](returned-port-passes-no-frames.md)
- [A coupler that one deploy brings back is switched off early for the next](returning-coupler-is-switched-off.md)
- [Returning couplers stay unused](returning-couplers-stay-unused.md)
- [A standby that returned invented a met condition](returning-standby-meets-condition.md)
- [A run outlives the rebuild of its controller](run-outlives-its-rebuild.md)
- [A short silence was counted as a trip](short-silence-counted-as-a-trip.md)
- [A stall of under 0.1 s in the MQTT node or `vplc-opcua` lets a start undo a later stop](short-stall-makes-a-start-seem-new.md)
- [A short wait for a standby is recorded as a trip](short-wait-is-recorded-as-a-trip.md)
- [Silent couplers block moves](silent-couplers-block-moves.md)
- [The input of a silent coupler is shown as good](silent-input-is-held.md)
- [A simulated switch died after the storm had ended](simulated-switch-dies-after-the-storm.md)
- [`vplc simulate` crashed on one seed](simulator-crashes-on-a-posted-call.md)
- [Slow card paces both networks](slow-card-paces-both-networks.md)
- [A standby that is deaf to full packets is never passed over](small-mtu-keeps-a-controller-degraded.md)
- [A primary whose port drops full packets wins against two sound standbys](small-mtu-stops-a-line.md)
- [A stall just after the tie-breaker's death trips stock devices](stall-after-the-tie-breakers-death.md)
- [A stall can refuse a sound start, setpoint, drain or reset](stall-refuses-sound-commands.md)
- [A stall within a long watchdog steps a drive's target](stall-steps-a-target.md)
- [A standby that could not reach the couplers counted as protection](standby-cut-from-couplers.md)
- [A standby in a rack that is being cut off takes the line from a sound primary](standby-in-a-cut-rack-takes-the-line.md)
- [After a fault, the only standby stays in its primary's rack for 20 scans](standby-stays-in-the-primarys-rack.md)
- [A standby that reached only a minority of the couplers counted as protection](standby-that-reaches-a-minority.md)
- [Standbys are blamed for couplers that are off](standbys-blamed-for-couplers-that-are-off.md)
- [Both standbys claimed at once when their primary's host came straight back](standbys-claim-at-once.md)
- [After a stall, a host gave a status as old as the stall](status-as-old-as-a-stall.md)
- [A stop of all hosts during a move may not end a run cleanly](stop-during-a-move-may-not-end.md)
- [A stop does not reach couplers while the program waits for a standby](stop-in-a-wait-for-a-standby.md)
- [A controller that could never go on stayed `unknown`](stuck-copy-is-unknown-for-good.md)
- [A takeover during a coupler's silence stops and unhomes its axis](takeover-in-a-silence-unhomes-an-axis.md)
- [A takeover of slow controllers makes them stale](takeover-makes-slow-controllers-stale.md)
- [A takeover stops an encoder's slave](takeover-stops-an-encoders-slave.md)
- [In a short wait for a standby, timers stand still while their outputs stay on](timers-stand-while-outputs-are-held.md)
- [One trip was counted in every halted scan](trip-counts-in-every-halted-scan.md)
- [Trips are miscounted](trips-are-miscounted.md)
- [Under loss, a standby joined fragments of two encodings of one scan](two-encodings-are-joined.md)
- [A rack that loses its links one by one takes lines with it](uneven-cut-of-a-rack-stops-lines.md)
- [A wait for a standby sends no `safe`](wait-for-standby-leaves-devices-on.md)
- [A deploy that widens a large array starts a storm of takeovers](widened-array-storms-its-lane.md)
- [Drains and turns count a witness as a standby](witness-counts-as-a-standby.md)
- [One rack's loss stopped a controller with no couplers](witness-shares-a-rack.md)
- [A write that waited in vain for a standby ended as `unknown`](write-without-standby-ends-unknown.md)
