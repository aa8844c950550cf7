/* Going on without the other copy: promise, commit, and dismissal. */

#define MAY_CLAIM(c) (copy[c].base != 0 && HAS(CLAIMERS, c) && ANY_FREE(c, c))

/* Claims the epoch in `choice`. */
inline claim(c) {
  printf("seat %d claims epoch %d\n", c, choice);
  seat_of[choice] = c;
  protected = protected && (GROUPS || !SEVERAL(copy[c].rivals));
  /* Primary::claim. No rival has a voter either, so none can win. */
  copy[c].rivals = (LACKS_FIRST_VOTERS(c) -> 0 : copy[c].rivals);
  if
  :: copy[c].rivals == 0 -> own_epoch(c, choice)
  :: else ->
     enter(c, PROMISING);
     copy[c].epoch = choice
  fi
}

#define IS_AHEAD(v, c) (v < VOTER_LIVES && voter[v % VOTER_LIVES].committed > copy[c].base)
/* Candidate::on_stored. The product also waits to hear of a stored scan of a later epoch. */
#define LACKS_VOTERS(c) (JUST_STARTED && EVERY_VOTER(c) == 0)
#define MAY_GIVE_UP_CLAIM(c) \
  (copy[c].role == PROMISING && \
   ((RELENTS == 1 && HAS_SIBLING(c)) || (RELENTS == 2 && seat_of[copy[c].base] != c) || \
    LACKS_VOTERS(c) || \
    IS_AHEAD(0, c) || IS_AHEAD(1, c) || IS_AHEAD(2, c) || IS_AHEAD(3, c) || IS_AHEAD(4, c)))

/* A member that has asked its primary to give up could lose it to its own old request. This rule
 * hides the lack of member_ignores_confirmation, so that variant drops both. */
#define STAYS_OUT(c) \
  ((RELENTS == 2 || LACKS_VOTERS(c)) && !HAS_SIBLING(c) && copy[c].followed == copy[c].base && \
   KEEPS(asker_stays_out) && KEEPS(member_ignores_confirmation))

/* It keeps its base, and may follow its old primary again. */
inline give_up_claim(c) {
  printf("seat %d gives up its claim\n", c);
  copy[c].pledged = (STAYS_OUT(c) -> copy[c].base : copy[c].pledged);
  enter(c, FOLLOWING)
}

#define MAY_COMMIT(c) \
  (copy[c].role == PROMISING && !NEEDS_BACKING(c) && \
   MAY_PROCEED(c, copy[c].granted, copy[c].ahead, copy[c].unmatched, HAS_PROOF(c)))

/* The succession never passes to a copy that the winner of a newer epoch has written off. So the
 * seat that committed last comes first, and then the one that the candidate named before. */
#define OVERTAKER(c) (KEEPS(heir_not_written_off) -> seat_of[copy[c].newest_above] : NO_SEAT)
#define MAY_NAME_SIBLING(c) \
  (HAS_SIBLING(c) && copy[c].followed == copy[c].base && \
   (OVERTAKER(c) == NO_SEAT || OVERTAKER(c) == SIBLING_SEAT(c)))
#define IS_RIVAL_SEAT(c, seat) (seat != NO_SEAT && ANY_AT(copy[c].rivals, seat))
#define DUE_HEIR(c) \
  (IS_RIVAL_SEAT(c, OVERTAKER(c)) -> OVERTAKER(c) : \
   (IS_RIVAL_SEAT(c, copy[c].favourite) -> copy[c].favourite : NO_SEAT))

/* Voters that have committed an epoch of the sibling's have shut the old primary out. */
#define IS_WITH_SIBLING(v, c) \
  (IS_AHEAD(v, c) && seat_of[voter[v % VOTER_LIVES].committed] == SIBLING_SEAT(c))
#define IS_PRIMARY_OUT(c) \
  MAJORITY_IN_BOTH(c, IS_WITH_SIBLING(0, c) | IS_WITH_SIBLING(1, c) << 1 | \
                      IS_WITH_SIBLING(2, c) << 2 | IS_WITH_SIBLING(3, c) << 3)

inline pick_heir(c) {
  if
  :: copy[c].heirless -> choice = NO_SEAT
  :: !copy[c].heirless && DUE_HEIR(c) != NO_SEAT -> choice = DUE_HEIR(c)
  :: !copy[c].heirless && DUE_HEIR(c) == NO_SEAT -> pick_rival(c)
  :: MAY_NAME_SIBLING(c) ->
     choice = SIBLING_SEAT(c);
     if
     :: copy[c].rivals = copy[c].rivals | BIT(copy[c].sibling)
     :: IS_PRIMARY_OUT(c) || !KEEPS(primary_stays_rival) -> copy[c].rivals = BIT(copy[c].sibling)
     fi
  fi;
  skip
}

/* The seat in `choice` becomes the heir. */
inline begin_commit(c) {
  printf("seat %d begins to commit, with heir %d and rivals %d\n", c, choice, copy[c].rivals);
  note_heir(c, choice);
  enter(c, COMMITTING);
  peer = copy[c].side;
  leave_group(c);
  copy[c].side = peer;
  copy[c].favourite = (HAS_CHOICE_OF_HEIR(c) -> choice : NO_SEAT);
  copy[c].base = copy[c].epoch;
  copy[c].heir = (KEEPS(name_heir) -> choice : NO_SEAT)
}

#define HAS_WON(c) \
  (copy[c].role == COMMITTING && \
   (KEEPS(commit_majority) -> MAJORITY_IN_BOTH(c, copy[c].granted) : copy[c].granted != 0))

inline own(c) {
  printf("seat %d has won\n", c);
  peer = copy[c].heir;
  choice = copy[c].epoch;
  copy[c].rivals = (peer == NO_SEAT && KEEPS(name_heir) -> 0 : copy[c].rivals & LIVES_AT(peer));
  own_epoch(c, choice);
  copy[c].heir = peer
}

/* A copy that may lack a released scan does not go on merely because its primary has given up. */
#define MAY_ASK(c) (!HAS_SIBLING(c) || !KEEPS(member_never_asks))
#define TAKES_CONFIRMATION(c) \
  (HAS(copy[c].rivals, FROM(message)) && (MAY_ASK(c) || !KEEPS(member_ignores_confirmation)) && \
   (copy[c].role != FOLLOWING || (GROUPS && SEVERAL(copy[c].rivals))) && \
   (!(message & AS_HEARSAY) || !KEEPS(hearsay_for_two) || \
    (GROUPS && SEVERAL(copy[c].rivals) && copy[c].role != OWNING)))

/* The epoch that it owned last, unless it has followed another since. */
#define OWNED(c, asked) \
  (GROUPS && seat_of[copy[c].followed] == c -> \
   copy[c].followed : 0)

/* Candidate::follow_up. Its heir gave up to another copy, which may have paired that seat again. So
 * that copy has to give up, and after it the new life at the seat. */
#define FOLLOWS_UP(c) \
  ((message & AS_HEARSAY) && GROUPS && IS_CLAIMING(c) && \
   seat_of[copy[c].followed] == c && !copy[c].heirless && \
   copy[c].rivals == BIT(FROM(message)) && SEAT_OF_LIFE(ASKER(message)) != c && \
   KEEPS(hearsay_for_two))

inline follow_up(c) {
  printf("seat %d takes life %d for its rival\n", c, ASKER(message));
  copy[c].rivals = BIT(ASKER(message));
  copy[c].heirless = true;
  copy[c].last_rival = (KEEPS(follow_up_new_life) -> FROM(message) + STRIDE : 0);
  if
  :: copy[c].role == COMMITTING && KEEPS(follow_up_anew) -> enter(c, FOLLOWING)
  :: copy[c].role == COMMITTING && !KEEPS(follow_up_anew) -> copy[c].heir = NO_SEAT
  :: else
  fi
}

/* Takes the confirmation in `message`. */
inline forget_rival(c) {
  printf("seat %d hears that life %d gave up\n", c, FROM(message));
  if
  :: TAKES_CONFIRMATION(c) ->
     if
     :: SEVERAL(copy[c].paired) && HAS(copy[c].paired, FROM(message)) -> change_group(c)
     :: else
     fi;
     copy[c].rivals = copy[c].rivals & ~BIT(FROM(message));
     copy[c].rivals = (copy[c].last_rival != 0 -> BIT(copy[c].last_rival) : copy[c].rivals);
     copy[c].last_rival = 0;
     copy[c].paired = copy[c].paired & copy[c].rivals;
     copy[c].acknowledged = copy[c].acknowledged & ~(GROUPS << FROM(message));
     copy[c].confirmed = copy[c].confirmed & copy[c].rivals;
     copy[c].retiring = copy[c].retiring & copy[c].rivals;
     /* An heir is a seat, at which the old primary may pair a new life. So that commit is void. */
     if
     :: (message & AS_HEARSAY) && copy[c].role == COMMITTING && KEEPS(claim_anew) &&
        copy[c].heir == SEAT_OF_LIFE(FROM(message)) -> enter(c, FOLLOWING)
     :: else
     fi;
     copy[c].heir = (copy[c].role == COMMITTING && !copy[c].heirless ->
                     SEAT_IN(copy[c].rivals) : copy[c].heir);
     if
     :: copy[c].rivals == 0 ->
        peer = (copy[c].role == OWNING -> copy[c].base : copy[c].epoch);
        own_epoch(c, peer);
        copy[c].old_roster = 0
     :: else
     fi
  :: FOLLOWS_UP(c) -> follow_up(c)
  :: else
  fi
}

inline send_as_candidate(c) {
  if
  :: copy[c].role == COMMITTING -> SEND(COMMIT_OF(copy[c].base, copy[c].heir))
  :: else
  fi;
  if
  :: MAY_ASK(c) &&
     (used.dismissals < DISMISSALS || !KEEPS(dismissed_by_asker) || !KEEPS(dismissed_by_life)) ->
     for (peer : 0 .. LAST_LIFE) {
       if
       :: HAS(copy[c].rivals, peer) ->
          SEND(DISMISS_OF(copy[c].epoch, copy[c].base, peer, copy[c].life, false) |
               HAVING_OWNED(OWNED(c, peer)))
       :: else
       fi
     }
  :: else
  fi
}
