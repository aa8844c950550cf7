# A controller that was healed gets no seat on an added host or witness

- **Ids.** seats 9, seats 12
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** After a witness was added, the loss of a room stopped every controller that had ever been healed. A dead server's replacement took a sound host's seat, and one more death stopped the controller.
- **Cause.** A deploy left every controller with an amendment its seats. Sharing then took one of three for the new host, which was not up yet.
- **Fix.** It gains a seat if it lacks the witness, or has too few while hosts are added. Sharing takes none of three from a controller that needs them, for a host that is only being added.
- **Tests.** `Seating.AHealedControllerGetsAWitnessOrAHostThatIsAdded`.
