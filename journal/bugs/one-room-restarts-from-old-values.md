# A room that had been down restarted from its old values

- **State.** Fixed.
- **Found by** a model tester of witnesses, on real processes, before any release had them.
- **How it showed.** A controller had one host in each room, and a witness. One room was lost, and the other ran on and was later given a stop. After a power cut or a shutdown, only the first room and the witness came up.
  With `after_power_loss = "restart"` the machine ran, with the values from the room's loss. A plain resume took those too.
- **Cause.** A start spares one silent host of three, since the others have its values unless both had failed first. A witness has no values, so one failure was enough. And the mark of a run on one disk went only to that disk.
- **Fix.** A witness gets that mark too. It is a receipt ahead of the other room's state, so the start waits for the silent host, or for `--force`. Only the simulator has this rule, which adds a refusal and no start.
- **Not chosen.** Never to spare a host beside a witness. A room that does not come back from an ordinary power cut would then hold up its partner.
- **Test.** `TwoRooms.TheWitnessKnowsThatTheOtherRoomRanOnAlone`.
