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

## Open: a host that is down

A controller that is `lost` starts when a host comes back that had stopped it cleanly. `KnownBugStatus.ALostControllerIsNotStartedByAHostThatWasDown` shows it, and `vplc status` names such hosts.

**The other hosts cannot know.** Hosts b and c die, and a runs on alone. In one history a then stops cleanly, and in the other it loses power. Then b and c boot.
Their disks and the couplers can be the same in both, since the last frame may be lost and couplers reboot. When a boots, the first must start, as a clean stop needs no operator, and the second must not.
To call both `unknown` would leave `lost` only for a controller all of whose hosts are up, and hide the usual case, in which one has died.

## Checked by a second model

**It does not show that no fix is possible.** The two histories do look alike to b and c, but they need no different answers from them: `unknown` is true in both, and only a must act differently, which it can.
To say `lost` is a choice, for the reason given above, and the bug stays open. The manual and the status say that such a controller may start. To try next: `unknown` while a host that is down may hold a clean end, with `resume --lost` still naming it.
