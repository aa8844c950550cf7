/* What an owner does: scans, changes of roster, sealing, pairing and planned moves. */

#define IS_SEALED(c) (copy[c].role == OWNING && copy[c].rivals == 0)
#define ALL_ACKNOWLEDGED(c) WITHIN(copy[c].paired, copy[c].acknowledged)
#define IS_IN_STEP(c) (copy[c].role == OWNING && copy[c].paired != 0 && ALL_ACKNOWLEDGED(c))

/* The voters that its frames may name. */
#define KNOWN_VOTERS(c) \
  (copy[c].old_roster != 0 && KEEPS(joint_frames) -> ROSTER(c) & copy[c].old_roster : ROSTER(c))

#define MAY_SCAN(c) (copy[c].role == OWNING && used.scans <= SCANS && ALL_ACKNOWLEDGED(c))
#define MAY_CHANGE_ROSTER(c) \
  (used.rosters < ROSTERS && copy[c].old_roster == 0 && copy[c].paired == copy[c].rivals && \
   (!SEVERAL(copy[c].rivals) || !KEEPS(one_change_at_a_time)))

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
     select (choice : 1 .. ALL_OF(VOTER_LIVES));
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
  (IS_SEALED(c) || (MOVES && copy[c].paired != 0 && !SEVERAL(copy[c].rivals)))

/* The lives at `seat` that hold the newest scan. */
#define CANDIDATE(c, seat) (copy[c].acknowledged & LIVES_AT(seat))
#define MAY_PAIR(c, seat) \
  (copy[c].role == OWNING && used.pairings < PAIRINGS && CANDIDATE(c, seat) != 0 && \
   (copy[c].paired & LIVES_AT(seat)) == 0 && \
   ((CANDIDATE(c, seat) & copy[c].rivals) != 0 || \
    (WANTS_LEARNER(c) && ALL_ACKNOWLEDGED(c) && !SEVERAL(CANDIDATE(c, seat)) && \
     (copy[c].old_roster == 0 || !KEEPS(one_change_at_a_time)))))

inline pair(c, seat) {
  printf("seat %d pairs seat %d\n", c, seat);
  used.pairings++;
  if
  :: (copy[c].rivals & LIVES_AT(seat)) == 0 -> copy[c].rivals = copy[c].rivals | CANDIDATE(c, seat)
  :: else
  fi;
  copy[c].paired = copy[c].rivals;
  copy[c].heir = NO_SEAT;
  copy[c].acknowledged = copy[c].acknowledged & ~LIVES_AT(seat);
  clear_votes(c)
}

#define MAY_RETIRE_STANDBY(c) \
  (IS_IN_STEP(c) && SEVERAL(copy[c].rivals) && copy[c].retiring == 0 && \
   used.dismissals < DISMISSALS)

inline retire_standby(c) {
  printf("seat %d asks seat %d to make way\n", c, choice);
  copy[c].retiring = copy[c].rivals & LIVES_AT(choice)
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
#define STANDBY_MAY_RELEASE(c) (!SEVERAL(copy[c].paired) || !KEEPS(owner_releases_for_two))
#define STANDING(c, life) \
  (HAS(copy[c].paired, life) -> (STANDBY_MAY_RELEASE(c) -> PAIRED_TO_RELEASE : PAIRED) : \
   (HAS(copy[c].rivals, life) -> HEIR : LEARNER))

inline send_records(c) {
  for (peer : 0 .. LAST_LIFE) {
    if
    :: HAS(copy[c].rivals, peer) ||
       (peer < SEATS && peer != c && WANTS_LEARNER(c) && used.pairings < PAIRINGS &&
        (copy[c].rivals & LIVES_AT(peer)) == 0) ->
       SEND(SYNC_OF(copy[c].base, copy[c].held, peer, copy[c].life, STANDING(c, peer)))
    :: else
    fi;
    if
    :: HAS(copy[c].retiring, peer) ->
       SEND(DISMISS_OF(copy[c].epoch, copy[c].base, peer, copy[c].life, true))
    :: else
    fi
  }
}

inline send_as_owner(c) {
  send_records(c);
  if
  :: IS_SEALING(c) -> SEND(COMMIT_OF(copy[c].base, NO_SEAT))
  :: else
  fi;
  if
  :: ALL_ACKNOWLEDGED(c) || !KEEPS(wait_for_ack) ->
     SEND(FRAME_OF(copy[c].base, copy[c].held, KNOWN_VOTERS(c), copy[c].heir));
     if
     :: copy[c].paired != 0 -> check_unflagged(copy[c].held)
     :: else ->
        protected = protected && copy[c].heir != NO_SEAT &&
                    INCLUDES(copy[copy[c].heir].held, copy[c].held)
     fi
  :: else
  fi;
  /* Clients may read a secure scan. */
  if
  :: IS_SEALED(c) || IS_IN_STEP(c) -> reveal(copy[c].held, copy[c].base)
  :: else
  fi
}
