/* What every run must keep. Each promise has a name, which Spin prints when it is broken. */

hidden byte one_history, nothing_lost, flagged_if_alone, someone_can_win, survives_a_crash;

/* The newest scan that a coupler applied or a client could read, and the highest such epoch. */
byte released;
byte released_in;

/* Set when a standby is paired. It lasts through claims and planned moves, until an owner seals or
 * holds a scan that its heir lacks, a copy gives up to a claimant, a copy with two rivals claims,
 * or a host or coupler restarts. */
bool protected;

inline reveal(s, e) {
  one_history = INCLUDES(s, released) || INCLUDES(released, s);
  assert(one_history);
  released = (INCLUDES(s, released) -> s : released);
  released_in = MAX(released_in, e)
}

inline check_unflagged(s) {
  flagged_if_alone = scan[s].shared;
  assert(flagged_if_alone)
}

/* Arbiter::is_stale, for a promise that copy `c` asks of voter `v`. */
#define MAY_HOLD_APPLIED(v, c) \
  (copy[c].held == voter[v].applied || scan[copy[c].held].cycle > scan[voter[v].applied].cycle)
#define IS_STALE(v, c) \
  (voter[v].committed > copy[c].base && \
   ((KEEPS(heir_check) && voter[v].heir != c) || (KEEPS(newest_scan) && !MAY_HOLD_APPLIED(v, c))))

/* The two ways through the promise step. Each must hold in the old roster too, if there is one. */
#define OLD_ROSTER(c) \
  (copy[c].old_roster != 0 && KEEPS(joint_quorum) -> copy[c].old_roster : ROSTER(c))
#define MAJORITY_IN_BOTH(c, set) (MAJORITY(set, ROSTER(c)) && MAJORITY(set, OLD_ROSTER(c)))
#define EVERY_VOTER(c) \
  (KEEPS(abstainers_in_rescue) -> MEMBERS(ROSTER(c) | OLD_ROSTER(c)) : \
                                  COUNTED(ROSTER(c)) | COUNTED(OLD_ROSTER(c)))
#define MAY_RESCUE(c, granted, unmatched) \
  ((KEEPS(every_voter) -> WITHIN(EVERY_VOTER(c), granted) : MAJORITY_IN_BOTH(c, granted)) && \
   (!KEEPS(newest_scan) || (unmatched & EVERY_VOTER(c)) == 0))
#define MAY_PROCEED(c, granted, ahead, unmatched) \
  (MAJORITY_IN_BOTH(c, granted & ~(KEEPS(base_check) -> ahead : 0)) || \
   MAY_RESCUE(c, granted, unmatched))

/* The seats that would win if they claimed now, unopposed, and every powered voter answered. */
hidden byte able, would_grant, would_be_ahead, would_be_unmatched

inline find_able() {
  able = 0;
  for (i : 0 .. SEATS - 1) {
    would_grant = 0;
    would_be_ahead = 0;
    would_be_unmatched = 0;
    for (j : 0 .. VOTER_LIVES - 1) {
      would_grant = would_grant | (HAS(powered, j) && !IS_STALE(j, i)) << j;
      would_be_ahead = would_be_ahead | (voter[j].committed > copy[i].base) << j;
      would_be_unmatched = would_be_unmatched | (!INCLUDES(copy[i].held, voter[j].applied)) << j
    };
    /* A sealed owner ends its history if it sees a higher epoch committed. */
    able = able | (copy[i].base != 0 &&
                   (copy[i].rivals == 0 -> would_be_ahead == 0 :
                    MAY_PROCEED(i, would_grant, would_be_ahead, would_be_unmatched))) << i
  }
}

inline check_state() {
  for (i : 0 .. SEATS - 1) {
    nothing_lost = copy[i].role != OWNING || copy[i].base < released_in ||
                   INCLUDES(copy[i].held, released);
    assert(nothing_lost)
  };
#if CHECKS_WINNERS
  find_able();
  someone_can_win = able != 0 || used.restarts + used.reboots > 0;
  assert(someone_can_win);
  survives_a_crash = !protected || SEVERAL(able);
  assert(survives_a_crash);
#endif
  skip
}
