# Half of the couplers go off and a host dies within two periods

- **Found by** an audit, and a model tester: `history/kb18_couplers_off_then_kill_loses_controller`. KB18, N90.
- **Cause.** The standbys hold a roster of which no majority answers, and the owner died before it could have the silent ones abstain.
- **Open.** Nothing was changed. To the standbys this equals a cut that leaves the owner alive with the other couplers, which are a majority and let it go on. If the minority could elect, that cut would have two owners.
- **Checked** by a second model, which did not write the argument. **It holds only for a minority of couplers on segments of their own, and the reported case is not one.**
  - *A minority, on separate segments: no fix.* In one history two couplers of three go off and the owner dies. In the other a cut leaves those two with the owner, which wins them and releases a scan alone.
    The standby hears the same one coupler in both. `no-member-majority` in `spec/` lets it win with that one, and a scan is lost. The expected-failure test has this shape.
  - *Couplers that share a segment: the argument fails.* One datagram reaches all of them (`Segment::judge`), so no cut leaves some with each host, and the one that stays on has seen every claim.
    The tester's script has all three on one segment. The simulator loses the controller with that shape too.
  - *Exactly half: the argument fails,* since a tie can be broken without electing twice. [ownership.md](../ownership.md) weighs two ways and rejects them for their small gain.
- **Tried,** in copies of the model that were not kept:

  | Rule | Result |
  |---|---|
  | On one segment, any one coupler's grant is a majority | Breaks `alone_if_sealed`. Only the couplers that apply a frame commit its epoch and heir, so those of one segment come to differ |
  | A member needs half, and an owner more | No scan lost with two copies (370,910 states). Loses one with three, where two members pledge to each other and each wins a half |
  | The half with the lowest coupler wins a tie | No violation with two copies or three (1,027,462 and 1,187,663 states). It helps only if the other half goes off |
- **To try next.** Make the segment the voter: one promise, commit, heir and life for all of its couplers. The model's rules then apply as they stand, and a controller with one segment survives while any coupler is on.
  That changes the roster and the couplers' protocol. For separate segments: with two standbys, both are two of three copies, and could outvote the owner if it could never go on with couplers alone. That would stop the last host of three.
- **Test.** `KnownBugTakeover.ADeathJustAfterMostCouplersWentOffLosesNothing`.
