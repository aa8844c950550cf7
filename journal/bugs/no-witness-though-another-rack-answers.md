# With all couplers off, a primary took no witness though another rack answered

- **Ids.** None. It came with an earlier fix of this release, and 0.8.0 does not have it.
- **State.** Fixed.
- **Found by** the simulator: `links` 900002, 903997 and 906522, three of 12,000 histories.
- **How it showed.** Five hosts in three racks, and two standbys. All couplers went off, and the primary died two and a half periods later. The controller needed a resume.
- **Cause.** One spare shared the primary's rack, and the other the first standby's. They tied, and the first won. But a witness in the primary's rack is refused while another rack has a seat, so none was taken.
- **Fix.** Beside couplers, such a tie goes to the spare outside the primary's rack.
- **Test.** `WitnessRack.OneIsTakenThoughEachSpareSharesARackWithACopy`. Without the fix, all of its 30 seeds fail.
