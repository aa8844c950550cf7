/* Going on without the other copy: promise, commit, and dismissal. */

#define MAY_CLAIM(c) (copy[c].base != 0 && ANY_FREE(c, c))

/* Claims the epoch in `choice`. */
inline claim(c) {
  printf("seat %d claims epoch %d\n", c, choice);
  seat_of[choice] = c;
  protected = protected && !SEVERAL(copy[c].rivals);
  if
  :: copy[c].rivals == 0 -> own_epoch(c, choice)
  :: else ->
     enter(c, PROMISING);
     copy[c].epoch = choice
  fi
}

#define IS_AHEAD(v, c) (v < VOTER_LIVES && voter[v % VOTER_LIVES].committed > copy[c].base)
#define MAY_GIVE_UP_CLAIM(c) \
  (copy[c].role == PROMISING && \
   (IS_AHEAD(0, c) || IS_AHEAD(1, c) || IS_AHEAD(2, c) || IS_AHEAD(3, c) || IS_AHEAD(4, c)))

/* It keeps its base, and may follow its old owner again. */
inline give_up_claim(c) {
  printf("seat %d gives up its claim\n", c);
  enter(c, FOLLOWING)
}

#define MAY_COMMIT(c) \
  (copy[c].role == PROMISING && \
   MAY_PROCEED(c, copy[c].granted, copy[c].ahead, copy[c].unmatched))

/* The seat in `choice` becomes the heir. */
inline begin_commit(c) {
  printf("seat %d begins to commit\n", c);
  enter(c, COMMITTING);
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
  own_epoch(c, choice);
  copy[c].heir = peer;
  copy[c].rivals = copy[c].rivals & LIVES_AT(peer)
}

/* Takes the confirmation in `message`. */
inline forget_rival(c) {
  printf("seat %d hears that life %d gave up\n", c, FROM(message));
  if
  :: copy[c].role != FOLLOWING ->
     copy[c].rivals = copy[c].rivals & ~BIT(FROM(message));
     copy[c].paired = copy[c].paired & copy[c].rivals;
     copy[c].retiring = copy[c].retiring & copy[c].rivals;
     copy[c].heir = (copy[c].role == COMMITTING -> SEAT_IN(copy[c].rivals) : copy[c].heir);
     if
     :: copy[c].rivals == 0 ->
        peer = (copy[c].role == OWNING -> copy[c].base : copy[c].epoch);
        own_epoch(c, peer);
        copy[c].old_roster = 0
     :: else
     fi
  :: else
  fi
}

inline send_as_claimant(c) {
  if
  :: copy[c].role == COMMITTING -> SEND(COMMIT_OF(copy[c].base, copy[c].heir))
  :: else
  fi;
  if
  :: used.dismissals < DISMISSALS || !KEEPS(dismissed_by_asker) || !KEEPS(dismissed_by_life) ->
     for (peer : 0 .. LAST_LIFE) {
       if
       :: HAS(copy[c].rivals, peer) ->
          SEND(DISMISS_OF(copy[c].epoch, copy[c].base, peer, copy[c].life, false))
       :: else
       fi
     }
  :: else
  fi
}
