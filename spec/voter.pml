/* What a voter does: src/coupler/arbiter.cpp. */

/* Takes the frame or commit in `message`. Either one commits its epoch. */
inline take(v) {
  printf("voter %d commits epoch %d, heir %d, with scan %d\n",
         v, EPOCH(message), DETAIL(message), SUBJECT(message));
  if
  :: EPOCH(message) > voter[v].committed || DETAIL(message) == NO_SEAT || !KEEPS(final_seal) ->
     voter[v].heir = DETAIL(message)
  :: else
  fi;
  voter[v].promised = MAX(voter[v].promised, EPOCH(message));
  voter[v].committed = MAX(voter[v].committed, EPOCH(message));
  peer = seat_of[EPOCH(message)];
  if
  :: AWAITS_GRANT(peer, EPOCH(message), DETAIL(message)) ->
     copy[peer].granted = copy[peer].granted | BIT(v)
  :: else
  fi;
  if
  :: KIND(message) == FRAME ->
     voter[v].applied = SUBJECT(message);
     reveal(SUBJECT(message), EPOCH(message))
  :: else
  fi
}

/* A promise that arrives after its round, or is not counted, only makes the voter refuse messages
 * that might as well have been lost. So only those that count are modelled. */
#define MAY_PROMISE(v, c) \
  (copy[c].role == PROMISING && HAS(powered & (ROSTER(c) | copy[c].old_roster), v) && \
   !HAS(copy[c].granted, v) && copy[c].epoch >= voter[v].promised && \
   (!IS_STALE(v, c) || !KEEPS(base_check)))

inline promise(v, c) {
  printf("voter %d promises epoch %d\n", v, copy[c].epoch);
  voter[v].promised = copy[c].epoch;
  copy[c].granted = copy[c].granted | BIT(v);
  copy[c].ahead = copy[c].ahead | (voter[v].committed > copy[c].base) << v;
  copy[c].newest_above = MAX(copy[c].newest_above,
    (HAS_CHOICE_OF_HEIR(c) && voter[v].committed > copy[c].base -> voter[v].committed : 0));
  copy[c].unmatched = copy[c].unmatched | (!INCLUDES(copy[c].held, voter[v].applied)) << v
}

/* Primary::check_secure. An answer makes the primary's scan secure, with no seal, if it shows that
 * cycle or a later one as applied. It names no scan, and may come from outside the roster. One that
 * lets clients read only what is released already changes nothing, and is left out. */
#define MAY_TELL_APPLIED(v, c) \
  (copy[c].role == OWNING && HAS(powered, v) && MAY_RELEASE(c) && \
   (voter[v].committed <= copy[c].base || !KEEPS(applied_by_primary)) && \
   (scan[voter[v].applied].cycle >= CYCLE(c) || !KEEPS(answer_if_applied)) && \
   !INCLUDES(released, copy[c].held))

inline tell_applied(v, c) {
  printf("voter %d answers seat %d, whose clients read scan %d\n", v, c, copy[c].held);
  reveal(copy[c].held, copy[c].base)
}

#define MAY_REBOOT(v) (used.reboots < REBOOTS && HAS(powered, v))

inline reboot(v) {
  printf("voter %d reboots\n", v);
  voter[v].promised = 0;
  voter[v].committed = 0;
  voter[v].heir = NO_SEAT;
  voter[v].applied = 0;
  if
  :: KEEPS(voter_lives) -> powered = powered & ~BIT(v) | BIT(NEXT_VOTER_LIFE)
  :: else
  fi;
  used.reboots++;
  protected = false
}

#define SORT_KEY(v) \
  (voter[v].promised << 9 | voter[v].committed << 6 | voter[v].applied << 3 | voter[v].heir)
#define SWAP_BITS(set, n) set = set ^ (HAS(set, n) ^ HAS(set, n + 1)) * 3 << n
#define SWAP_FIELD(field, n) \
  peer = voter[n].field; voter[n].field = voter[n + 1].field; voter[n + 1].field = peer

/* While the roster cannot change, voters are interchangeable. Keeping them in order lets one state
 * stand for all of its permutations. */
inline sort_voters() {
#if ROSTERS == 0 && REBOOTS == 0 && SPARE_VOTERS == 0 && VOTERS > 1
  j = 0;
  do
  :: j == VOTERS - 1 -> break
  :: j < VOTERS - 1 && SORT_KEY(j) < SORT_KEY(j + 1) ->
     SWAP_FIELD(promised, j);
     SWAP_FIELD(committed, j);
     SWAP_FIELD(heir, j);
     SWAP_FIELD(applied, j);
     for (i : 0 .. SEATS - 1) {
       SWAP_BITS(copy[i].granted, j);
       SWAP_BITS(copy[i].ahead, j);
       SWAP_BITS(copy[i].unmatched, j)
     };
     j = 0
  :: else -> j++
  od;
#endif
  skip
}
