/* What every run must keep. Each promise has a name, which Spin prints when it is broken. */

hidden byte one_history, nothing_lost, flagged_if_alone, someone_can_win, survives_a_crash;
hidden byte wins_alone, alone_if_sealed, survives_a_rack;

/* The newest scan that a coupler applied or a client could read, and the highest such epoch. */
byte released;
byte released_in;

/* Set when a standby is paired. It lasts through claims and planned moves, until a primary seals or
 * may release a scan that its heir lacks, a copy gives up to a candidate, or a host or coupler
 * restarts. Without GROUPS it also ends when a copy with two rivals claims. With them, see
 * note_heir and retire_standby. */
bool protected;

/* The seats that have begun to commit since the last pairing, and their heirs. */
byte committers;

/* A commit shuts out every copy but the heir. Of three copies, that may be the wrong one. */
inline note_heir(c, seat) {
#if GROUPS && SEATS > 2
  if
  :: HAS_SIBLING(c) || SEVERAL(copy[c].rivals) ->
     protected = protected && (committers != 0 || copy[seat].base >= copy[c].base) &&
                 (INCLUDES(copy[seat].held, copy[c].held) || !KEEPS(heir_holds_scan)) &&
                 (HAS(copy[c].rivals, copy[seat].life) || copy[c].sibling == copy[seat].life) &&
                 !(PAIR_DECIDES && SEVERAL(copy[seat].rivals))
  :: else
  fi;
  committers = committers | BIT(c) | BIT(seat);
  protected = protected && (COUNT(committers) == 2 || !KEEPS(one_pair_commits));
  committers = (protected -> committers : 0);
#endif
  skip
}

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

/* The two ways through the promise step. Each must hold in the old roster too, if there is one.
 * Without member_majority only the last claim is let off, so that the trace is of one takeover. */
#define OLD_ROSTER(c) \
  (copy[c].old_roster != 0 && KEEPS(joint_quorum) -> copy[c].old_roster : ROSTER(c))
#define MAJORITY_IN_BOTH(c, set) \
  ((MAJORITY(set, ROSTER(c)) && MAJORITY(set, OLD_ROSTER(c))) || \
   (!KEEPS(member_majority) && (c) != 0 && copy[c].epoch == LAST_EPOCH && (set) != 0))
#define EVERY_VOTER(c) \
  (KEEPS(abstainers_in_rescue) -> MEMBERS(ROSTER(c) | OLD_ROSTER(c)) : \
                                  COUNTED(ROSTER(c)) | COUNTED(OLD_ROSTER(c)))
#define MAY_RESCUE(c, granted, unmatched) \
  (EVERY_VOTER(c) != 0 && \
   (KEEPS(every_voter) -> WITHIN(EVERY_VOTER(c), granted) : MAJORITY_IN_BOTH(c, granted)) && \
   (!KEEPS(newest_scan) || (unmatched & EVERY_VOTER(c)) == 0))
#define MAY_PROCEED(c, granted, ahead, unmatched, proven) \
  (((proven) && MAJORITY_IN_BOTH(c, granted & ~(KEEPS(base_check) -> ahead : 0))) || \
   (((proven) || KEEPS(rescue_as_proof)) && MAY_RESCUE(c, granted, unmatched)))

/* Whether the copy at the seat of c's sibling may pledge for c's base, and what it would report. */
#define MAY_PLEDGE(c, seat) \
  (HAS_SIBLING(c) && SIBLING_SEAT(c) == (seat) && GROUPS && \
   (copy[seat].life == copy[c].sibling || !KEEPS(pledge_by_life)) && \
   (MAX(copy[seat].base, copy[seat].followed) <= copy[c].base || !KEEPS(pledge_in_epoch)))
#define PLEDGED_CYCLE(c, seat) (copy[seat].base == copy[c].base -> CYCLE(seat) : 0)

/* With PAIR_DECIDES a primary of two members goes on only if one of them has sided with it. */
#define NEEDS_BACKING(c) \
  (PAIR_DECIDES && SEVERAL(copy[c].rivals) && seat_of[copy[c].followed] == c && \
   copy[c].side == NO_SIDE && KEEPS(primary_needs_backing))
#define MAY_BACK(c, seat) \
  (HAS(copy[c].rivals, copy[seat].life) && copy[seat].base <= copy[c].base && \
   copy[seat].followed <= copy[c].base && (copy[seat].side != WITH_SIBLING || !KEEPS(one_side)))

/* The seats that would win if they claimed now, unopposed, and every powered voter answered: `able`
 * by themselves, and the others with the help of any one of their `helpers`. */
hidden byte able, helpers[SEATS], would_grant, would_be_ahead, would_be_unmatched, peers

inline foresee_votes(c, silent) {
  would_grant = 0;
  would_be_ahead = 0;
  would_be_unmatched = 0;
  for (j : 0 .. VOTER_LIVES - 1) {
    would_grant = would_grant | (HAS(powered & ~(silent), j) && !IS_STALE(j, c)) << j;
    would_be_ahead = would_be_ahead | (voter[j].committed > copy[c].base) << j;
    would_be_unmatched = would_be_unmatched | (!INCLUDES(copy[c].held, voter[j].applied)) << j
  }
}

#define WOULD_PROCEED(c, proven) \
  MAY_PROCEED(c, would_grant, would_be_ahead, would_be_unmatched, proven)
/* Where every voter answers, a rescue does as well as the pledge that a sibling has left. */
#define HAS_LEFT_PLEDGE(c, seat) \
  (WITNESSES && HAS_SIBLING(c) && copy[seat].parted_life == copy[c].sibling && \
   copy[seat].parted_base == copy[c].base && copy[seat].parted_cycle <= 1 + CYCLE(c))
#define WOULD_HELP(c, seat) \
  (copy[c].base != 0 && WOULD_PROCEED(c, true) && \
   (NEEDS_BACKING(c) -> MAY_BACK(c, seat) : \
                        HAS_LEFT_PLEDGE(c, seat) || \
                        (MAY_PLEDGE(c, seat) && PLEDGED_CYCLE(c, seat) <= CYCLE(c))))

inline find_able(silent_voters) {
  able = 0;
  for (i : 0 .. SEATS - 1) {
    foresee_votes(i, silent_voters);
    /* A sealed primary ends its history if it sees a higher epoch committed. */
    able = able | (copy[i].base != 0 && !NEEDS_BACKING(i) &&
                   (copy[i].rivals == 0 -> would_be_ahead == 0 :
                    WOULD_PROCEED(i, !HAS_SIBLING(i)))) << i;
    helpers[i] = 0;
#if GROUPS
    peers = 0;
    for (j : 0 .. SEATS - 1) {
      helpers[i] = helpers[i] | WOULD_HELP(i, j) << j;
      peers = peers + (copy[j].base == copy[i].base)
    };
    /* Three copies share a base, nothing is committed above it, and this one lacks no scan. */
    wins_alone = copy[i].base == 0 || peers < 3 || would_be_ahead != 0 || would_be_unmatched != 0 ||
                 used.reboots > 0 || (silent_voters) != 0 || HAS(able, i) ||
                 (NEEDS_BACKING(i) && KEEPS(primary_may_stop));
    assert(wins_alone)
#endif
  }
}

/* Whether some copy would win while the seats in `dead` are silent. */
hidden byte is_winnable, rack

inline judge_winnable(dead) {
  is_winnable = (able & ~(dead)) != 0;
  for (j : 0 .. SEATS - 1) {
    is_winnable = is_winnable || (!HAS(dead, j) && (helpers[j] & ~(dead)) != 0)
  }
}

inline check_state() {
  for (i : 0 .. SEATS - 1) {
    nothing_lost = copy[i].role != OWNING || copy[i].base < released_in ||
                   INCLUDES(copy[i].held, released);
    assert(nothing_lost)
  };
#if CHECKS_WINNERS
  find_able(0);
  judge_winnable(0);
  someone_can_win = is_winnable || used.restarts + used.reboots > 0;
  assert(someone_can_win);
  for (i : 0 .. SEATS - 1) {
    judge_winnable(BIT(i));
    survives_a_crash = is_winnable || !protected;
    assert(survives_a_crash);
    alone_if_sealed = copy[i].role != OWNING || copy[i].rivals != 0 || !is_winnable;
    assert(alone_if_sealed)
  };
#endif
#if WITNESSES
  /* Only a rival has to be voted out. Once a copy has begun to commit, its heir may need a rescue,
   * and so the dead witness too. */
  for (rack : 0 .. SEATS - 1) {
    find_able(WITNESS_BESIDE(rack));
    judge_winnable(BIT(rack));
    survives_a_rack = is_winnable || !protected || (committers != 0 && KEEPS(rack_dies_in_calm)) ||
                      !ANY_AT(copy[0].rivals | copy[1].rivals | copy[2].rivals, rack);
    assert(survives_a_rack)
  };
#endif
  skip
}
