/* What a primary does: scans, changes of roster, sealing, pairing and planned moves. */

#define IS_SEALED(c) (copy[c].role == OWNING && copy[c].rivals == 0)
#define ALL_ACKNOWLEDGED(c) WITHIN(copy[c].paired, copy[c].acknowledged)
#define IS_IN_STEP(c) (copy[c].role == OWNING && copy[c].paired != 0 && ALL_ACKNOWLEDGED(c))

/* The members that a scan may be released without. */
#define MAY_LAG(c) \
  (copy[c].old_roster != 0 && KEEPS(roster_for_both) -> 0 : \
   copy[c].informed & (copy[c].retiring != 0 && KEEPS(wait_for_stayer) -> copy[c].retiring : ~0))
#define AWAITED(c) (copy[c].paired & ~copy[c].acknowledged & ~MAY_LAG(c))
#define MAY_RELEASE(c) \
  (copy[c].paired == 0 || \
   ((copy[c].paired & copy[c].acknowledged) != 0 && \
    (AWAITED(c) == 0 || !KEEPS(wait_for_uninformed))))

/* The voters that its frames may name. */
#define KNOWN_VOTERS(c) \
  (copy[c].old_roster != 0 && KEEPS(joint_frames) -> ROSTER(c) & copy[c].old_roster : ROSTER(c))

#define MAY_SCAN(c) (copy[c].role == OWNING && used.scans <= SCANS && MAY_RELEASE(c))
/* A new primary need not wait for its heir's first word, if it keeps the roster. */
#define MAY_SCAN_AHEAD(c) \
  (GROUPS && SEATS > 2 && copy[c].role == OWNING && used.scans <= SCANS && \
   copy[c].paired != 0 && !SEVERAL(copy[c].paired) && copy[c].confirmed == 0 && \
   copy[c].old_roster == 0)
/* Group::may_change_roster. A newcomer counts as informed before it has said that it is paired. */
#define KNOW_EACH_OTHER(c) (SEVERAL(copy[c].informed) && WITHIN(copy[c].paired, copy[c].confirmed))
#define MAY_CHANGE_ROSTER(c) \
  (used.rosters < ROSTERS && copy[c].old_roster == 0 && \
   (LACKS_FIRST_VOTERS(c) || \
    (copy[c].paired == copy[c].rivals && \
     (!SEVERAL(copy[c].rivals) || KNOW_EACH_OTHER(c) || !KEEPS(one_change_at_a_time) || \
      !KEEPS(roster_if_informed)))))

#define MAY_ABSTAIN(v) (ABSTENTIONS && HAS(choice, v) && SEVERAL(COUNTED(choice)))

inline pick_abstention(v) {
  if
  :: MAY_ABSTAIN(v) -> choice = choice | ABSTAINS(v)
  :: skip
  fi
}

/* Keeps the roster, or changes it to any set of voters that are powered or already in it. */
inline pick_roster(c) {
  if
  :: choice = ROSTER(c)
  :: MAY_CHANGE_ROSTER(c) ->
#if WITNESSES
     choice = ALL_OF(VOTER_LIVES);
#else
     select (choice : 1 .. ALL_OF(VOTER_LIVES));
#endif
     pick_abstention(0);
     pick_abstention(1);
     pick_abstention(2);
     choice = (WITHIN(MEMBERS(choice), powered | ROSTER(c)) -> choice : ROSTER(c))
  fi;
  skip
}

/* Computes a scan with the roster in `choice`. */
inline run_scan(c) {
  printf("seat %d computes scan %d, with roster %d\n", c, used.scans + 1, choice);
  if
  :: choice != ROSTER(c) ->
     used.rosters++;
     starter_lacks_voters = starter_lacks_voters && !KEEPS(alone_before_voters);
     copy[c].old_roster = (IS_SEALED(c) -> 0 : ROSTER(c))
  :: else
  fi;
  used.scans++;
  scan[used.scans].cycle = scan[copy[c].held].cycle + 1;
  scan[used.scans].history = scan[copy[c].held].history | BIT(used.scans);
  scan[used.scans].roster = choice;
  copy[c].held = used.scans;
  copy[c].acknowledged = 0
}

#define MAY_LEAVE_OLD_ROSTER(c) \
  (copy[c].role == OWNING && copy[c].old_roster != 0 && \
   WITHIN(copy[c].rivals, copy[c].acknowledged))

#define MAY_SEAL(c) (copy[c].role == OWNING && copy[c].heir != NO_SEAT && copy[c].paired == 0)
#define HAS_SEALED(c) \
  (IS_SEALING(c) && ((copy[c].granted & ROSTER(c)) != 0 || !KEEPS(seal_grant)) && \
   (copy[c].old_roster == 0 || (copy[c].granted & copy[c].old_roster) != 0 || !KEEPS(joint_seal)))

inline become_sealed(c) {
  printf("seat %d is sealed\n", c);
  copy[c].rivals = 0;
  copy[c].old_roster = 0;
  clear_votes(c)
}

#define WANTS_LEARNER(c) \
  (IS_SEALED(c) || ((MOVES || GROUPS) && copy[c].paired != 0 && !SEVERAL(copy[c].rivals)))
#define ADDRESSES_LEARNERS(c) \
  (WANTS_LEARNER(c) || (GROUPS && SEATS > 2 && !SEVERAL(copy[c].rivals)))
#define MAY_GROW(c) \
  (WITHIN(copy[c].paired, (GROUPS -> copy[c].confirmed : copy[c].acknowledged)) && \
   (copy[c].old_roster == 0 || !KEEPS(one_change_at_a_time) || !KEEPS(grow_after_roster)))

/* choose_witnesses. Three vote before a learner in the lone witness's rack is paired. */
#define CROWDS_WITNESS(c, seat) \
  (WITNESSES && ROSTER(c) == WITNESS_BESIDE(seat) && KEEPS(three_witnesses))

/* The lives at `seat` that hold the newest scan. An heir may be paired before it does. */
#define CANDIDATE(c, seat) (copy[c].acknowledged & LIVES_AT(seat))
#define MAY_PAIR(c, seat) \
  (copy[c].role == OWNING && used.pairings < PAIRINGS && !ANY_AT(copy[c].paired, seat) && \
   ((CANDIDATE(c, seat) & copy[c].rivals) != 0 || (GROUPS && copy[c].heir == seat) || \
    (WANTS_LEARNER(c) && MAY_GROW(c) && CANDIDATE(c, seat) != 0 && \
     !SEVERAL(CANDIDATE(c, seat)) && !CROWDS_WITNESS(c, seat))))

inline pair(c, seat) {
  printf("seat %d pairs seat %d\n", c, seat);
  used.pairings++;
  if
  :: (copy[c].rivals & LIVES_AT(seat)) == 0 -> copy[c].rivals = copy[c].rivals | CANDIDATE(c, seat)
  :: else
  fi;
  copy[c].paired = copy[c].rivals;
  if
  :: SEVERAL(copy[c].paired) ->
     change_group(c);
     protected = protected && !PAIR_DECIDES;
     copy[c].informed = (GROUPS ->
                         copy[c].paired & LIVES_AT(seat) : 0)
  :: else
  fi;
  copy[c].acknowledged = (copy[c].heir == seat && !KEEPS(wait_for_heir) ->
                          copy[c].paired : copy[c].acknowledged & ~LIVES_AT(seat));
  copy[c].heir = NO_SEAT;
  clear_votes(c)
}

#define MAY_RETIRE_STANDBY(c) \
  ((GROUPS || IS_IN_STEP(c)) && SEVERAL(copy[c].paired) && copy[c].retiring == 0 && \
   used.dismissals < DISMISSALS)

inline retire_standby(c) {
  printf("seat %d asks seat %d to make way\n", c, choice);
  copy[c].retiring = copy[c].rivals & LIVES_AT(choice);
  protected = protected && WITHIN(copy[c].paired, copy[c].acknowledged | copy[c].retiring);
  /* One that never learned that it is a member leaves no pledge, so its sibling needs every voter. */
  protected = protected &&
              (!WITNESSES || WITHIN(copy[c].retiring, copy[c].confirmed) || !KEEPS(leaver_was_told))
}

/* It waits for a member to claim, and may claim again itself. */
#define MAY_RESIGN(c) (RESIGNS && GROUPS && SEVERAL(copy[c].paired))

inline resign(c) {
  printf("seat %d resigns\n", c);
  enter(c, FOLLOWING)
}

#define STANDBY_SEAT(c) SEAT_IN(copy[c].paired)
#define MAY_SWAP(c) \
  (used.swaps < SWAPS && IS_IN_STEP(c) && !SEVERAL(copy[c].rivals) && copy[c].old_roster == 0 && \
   ANY_FREE(c, STANDBY_SEAT(c)))

/* Offers the epoch in `choice` to the standby. */
inline offer(c) {
  printf("seat %d offers epoch %d\n", c, choice);
  used.swaps++;
  seat_of[choice] = STANDBY_SEAT(c);
  for (peer : 0 .. LAST_LIFE) {
    if
    :: HAS(copy[c].paired, peer) ->
       SEND(HANDOVER_OF(copy[c].base, copy[c].held, peer, copy[c].life, choice))
    :: else
    fi
  };
  enter(c, FOLLOWING);
  copy[c].epoch = choice
}

/* This covers both settings of `release`. With "by_primary" the standby steps in when it hears no
 * answer, which may be at any time, and a frame that it holds back is the same as a lost one. */
#define HAS_DUTY(c, life) \
  (!SEVERAL(copy[c].paired) || !KEEPS(primary_releases_for_two) || \
   (GROUPS && \
    (copy[c].old_roster != 0 && KEEPS(roster_for_both) -> ALL_ACKNOWLEDGED(c) : \
     WITHIN(AWAITED(c), BIT(life)) || !KEEPS(duty_if_informed))))
#define STANDING(c, life) \
  (HAS(copy[c].paired, life) -> (HAS_DUTY(c, life) -> PAIRED_TO_RELEASE : PAIRED) : \
   (HAS(copy[c].rivals, life) -> HEIR : LEARNER))

inline send_records(c) {
  for (peer : 0 .. LAST_LIFE) {
    if
    :: HAS(copy[c].rivals, peer) ||
       (peer < SEATS && peer != c && ADDRESSES_LEARNERS(c) && used.pairings < PAIRINGS &&
        (copy[c].rivals & LIVES_AT(peer)) == 0) ->
       find_sibling(c, peer);
       SEND(SYNC_OF(copy[c].base, copy[c].held, peer, copy[c].life, STANDING(c, peer)) |
            GROUP_OF((HAS(copy[c].paired, peer) -> copy[c].version : 0), other_member))
    :: else
    fi;
    if
    :: HAS(copy[c].retiring, peer) ->
       SEND(DISMISS_OF(copy[c].epoch, copy[c].base, peer, copy[c].life, true) |
            HAVING_OWNED(OWNED(c, peer)))
    :: else
    fi
  }
}

/* It goes on scanning and sends no frame, so its heir can rescue however far it falls behind. Once
 * it is sealed there is no heir, and it may send the frames that make the outputs safe. */
#define IS_IDLE(c) (WAITS && copy[c].paired == 0)
#define MAY_HALT(c) (IS_SEALED(c) || !KEEPS(halt_if_sealed))

inline send_as_primary(c) {
  send_records(c);
  if
  :: IS_SEALING(c) -> SEND(COMMIT_OF(copy[c].base, NO_SEAT))
  :: else
  fi;
  if
  :: IS_IDLE(c) ->
     protected = protected && copy[c].heir != NO_SEAT;
     if
     :: MAY_HALT(c) -> SEND(FRAME_OF(copy[c].base, copy[c].held, KNOWN_VOTERS(c), copy[c].heir))
     :: else
     fi
  :: !IS_IDLE(c) && (MAY_RELEASE(c) || !KEEPS(wait_for_ack)) ->
     SEND(FRAME_OF(copy[c].base, copy[c].held, KNOWN_VOTERS(c), copy[c].heir));
     if
     :: copy[c].paired != 0 -> check_unflagged(copy[c].held)
     :: else ->
        protected = protected && copy[c].heir != NO_SEAT &&
                    (INCLUDES(copy[copy[c].heir].held, copy[c].held) || !KEEPS(heir_keeps_up))
     fi
  :: else
  fi;
  /* Clients may read a secure scan. For one that a voter has applied, see tell_applied. */
  if
  :: IS_SEALED(c) || IS_IN_STEP(c) ||
     (copy[c].paired != 0 && MAY_RELEASE(c) && !KEEPS(secure_for_all)) ->
     reveal(copy[c].held, copy[c].base)
  :: else
  fi
}
