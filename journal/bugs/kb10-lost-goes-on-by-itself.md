# A controller says `lost`, and then goes on by itself

- **Found by** the simulator (`revenant` 72011770), and a model tester: `history/kb17_kb10_staggered_cut_stops_controller`. KB10.
- **Cause.** A claimant that has got nowhere for 500 ms reports `lost`, and keeps asking. When the voters or a rival answer, it wins. A lone owner that is cut off also recorded as `degraded` what its heir had taken over.
- **Fix.** The claimant works out who could still let it go on, by the rule that decides its claim. If silent couplers could, it is `stranded`. It also names the witnesses and the copies that could,
  and the status counts those whose hosts are up. People then see `unknown`, with a note. `vplc resume` still works, since the couplers may never return.
  - A host's log says `role=unknown` unless every seat has told it that nothing runs. No metric says `lost`.
  - An owner that hears neither a member nor a voter, and has an heir, records no `degraded`.
- **Test.** The suite `StuckClaim`, `StatusTest.NorIsItWhileTheHostsThatACopyWaitsForAreUp` and `HistoryTest.APrimaryThatIsCutOffDoesNotCallTheControllerDegraded`.
- **Cost.** A controller whose claim waits for a segment that is off shows `unknown` until that segment is on again, and only then `lost`.
- **A gap.** A host lists a seat as vacant while a copy that has lost touch surveys the others. The status took that copy for gone, and said `lost` for 0.3 s (`lost_goes_on_after_a_cut`). Such a seat now counts as one that may have a copy.
- **What failed.** A first fix asked only whether any coupler answered. To stop a claimant from asking would make every cut of 500 ms need an operator.

## A host that is down

A controller that was `lost` started when a host came back that had stopped it cleanly. It took only a plant whose hosts are stopped in turn, and whose last one boots late. A plant that was stopped altogether showed as `lost` too.

- **Cause.** Hosts b and c leave, and a runs on alone. In one history a then stops cleanly, and in the other it loses power. The disks of b and c and the couplers can be the same in both,
  since the last frame may be lost and couplers reboot. The status said `lost` in both. It also did while a was back and its seat was still starting.
- **Fix.** For people, a controller is `lost` only once every host has a seat for it that is past starting. Until then it is `unknown`, and `awaited` names the others.
  `resume --lost`, deploys, the alerts and the history's event go by the lack of a copy, as before.
- **Test.** `test_late_host.py` and `StatusTest.NorWhileAHostThatMayHaveEndedItCleanlyIsDownOrStarting`.
- **Cost.** A controller whose copies died is not called `lost` until their hosts are back or removed. A plain resume was refused until then anyway.
- **Weighed: a `lost` that binds.** A seat that had said so would refuse a's start. Then that ordinary boot would need an operator, against the promise of a clean stop. Nor does it help when no seat is up to be bound.
- **Weighed: ruling a clean end out.** A coupler that has tripped makes one unlikely, but a host can end a run while it reaches no coupler. No evidence was found that excludes it.
- **A wrong guess.** This was first called unfixable, because b and c cannot tell the histories apart. A second model saw that they need not: `unknown` is true in both.
- **A script that is wrong about this fix.** `stress/history_stays_lost_after_stall` waits for `lost` while both hosts are dead, so it can no longer set its case up. A second model confirmed that `unknown` is the true state there.
  Its copy of the script, which waits for `unknown` with both hosts awaited, passed 29 of 30 runs. The other ended in its set-up, and printed no reason.
