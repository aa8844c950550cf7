/* The network is the set of all messages ever sent. Each may arrive at any later time, any number
 * of times, or never. One leaves the set only when it can no longer change anything. */

#define FRAME 1
#define COMMIT 2
#define SYNC 3
#define HANDOVER 4
#define DISMISS 5
#define DISMISSED 6

#define LEARNER 0
#define HEIR 1
#define PAIRED 2
#define PAIRED_TO_RELEASE 3

/* A message is six small fields in one int. A record has two more. */
#define PACK(kind, epoch, subject, to, from, detail) \
  ((epoch) | (subject) << 3 | (to) << 6 | (from) << 11 | (detail) << 15 | (kind) << 25)
#define EPOCH(m) ((m) & 7)
#define SUBJECT(m) (((m) >> 3) & 7)
#define TO(m) (((m) >> 6) & 31)
#define FROM(m) (((m) >> 11) & 15)
#define DETAIL(m) (((m) >> 15) & 7)
#define VERSION(m) (((m) >> 18) & 7)
#define SIBLING(m) ((((m) >> 21) & 15) ^ NO_LIFE)
#define KIND(m) ((m) >> 25)
#define SAME_BUT_FOR_RANK(m, other) (((m) >> 6) == ((other) >> 6))

#define FRAME_OF(epoch, s, voters, heir) PACK(FRAME, epoch, s, MEMBERS(voters), 0, heir)
#define COMMIT_OF(epoch, heir) PACK(COMMIT, epoch, 0, 0, 0, heir)
#define SYNC_OF(epoch, s, to, from, standing) PACK(SYNC, epoch, s, to, from, standing)
#define GROUP_OF(version, sibling) ((version) << 18 | ((sibling) ^ NO_LIFE) << 21)
#define HANDOVER_OF(epoch, s, to, from, offered) PACK(HANDOVER, epoch, s, to, from, offered)
#define DISMISS_OF(epoch, base, to, from, planned) PACK(DISMISS, epoch, base, to, from, planned)
#define DISMISSED_OF(to, from) PACK(DISMISSED, 0, 0, to, from, 0)

/* What a dismissal, and its confirmation, may add. */
#define HAVING_OWNED(epoch) ((epoch) << 18)
#define LAST_OWNED(m) VERSION(m)
#define AS_HEARSAY 1
#define ASKED_BY(life) GROUP_OF(0, life)
#define ASKER(m) SIBLING(m)
#define HEARSAY (GROUPS && !PAIR_DECIDES)

/* A record that a member passes on has no standing, and may say that the scan has a duty. */
#define AS_CLEARED GROUP_OF(1, NO_LIFE)
#define IS_CLEARED(m) (DETAIL(m) == LEARNER && VERSION(m) != 0)

#define IS_FOR_VOTERS(m) (KIND(m) <= COMMIT)
#define ADDRESSEE(m) SEAT_OF_LIFE(TO(m))

/* Sorted, highest first, so that equal sets are equal states. */
#define SLOTS 28
int network[SLOTS];

hidden int outgoing, displaced;
hidden byte slot, kept, is_alive

#define SEND(m) outgoing = m; add_outgoing()

inline add_outgoing() {
  slot = 0;
  do
  :: outgoing == 0 || outgoing == network[slot] -> break
  :: else ->
     if
     :: outgoing > network[slot] ->
        displaced = network[slot];
        network[slot] = outgoing;
        outgoing = displaced
     :: else
     fi;
     slot++
  od;
  /* The search stops here rather than leave a message out. */
  assert(slot < SLOTS - 1)
}

/* An option of an `if` that picks any message for which `matters` holds. */
#define FROM_SLOT(n, matters, who) \
  :: network[n] != 0 && matters(network[n], who) -> message = network[n]
#define FROM_FOUR(n, matters, who) \
  FROM_SLOT(n, matters, who) FROM_SLOT(n + 1, matters, who) \
  FROM_SLOT(n + 2, matters, who) FROM_SLOT(n + 3, matters, who)
#define RECEIVE_ANY(matters, who) \
  :: if \
     FROM_FOUR(0, matters, who) FROM_FOUR(4, matters, who) FROM_FOUR(8, matters, who) \
     FROM_FOUR(12, matters, who) FROM_FOUR(16, matters, who) FROM_FOUR(20, matters, who) \
     FROM_FOUR(24, matters, who) \
     fi;

/* A voter's reply is noted by the copy at once, which may act on it at any later time or never. So
 * replies need no place in the network. The same goes for acknowledgements. */
#define AWAITS_GRANT(c, e, named_heir) \
  (copy[c].base == (e) && (copy[c].role == COMMITTING || (IS_SEALING(c) && named_heir == NO_SEAT)))
#define IS_SEALING(c) \
  (copy[c].role == OWNING && copy[c].heir == NO_SEAT && copy[c].rivals != 0 && copy[c].paired == 0)

/* Arbiter::take and Arbiter::judge, less the commits that change nothing. */
#define TAKES_FRAME(m, v) \
  (HAS(TO(m), v) && (EPOCH(m) >= voter[v].promised || !KEEPS(frame_fence)) && \
   scan[SUBJECT(m)].cycle > scan[voter[v].applied].cycle)
#define TAKES_COMMIT(m, v) \
  ((EPOCH(m) >= voter[v].promised || !KEEPS(commit_fence)) && \
   (EPOCH(m) > voter[v].committed || \
    (DETAIL(m) != voter[v].heir && (DETAIL(m) == NO_SEAT || !KEEPS(final_seal))) || \
    (AWAITS_GRANT(seat_of[EPOCH(m)], EPOCH(m), DETAIL(m)) && \
     !HAS(copy[seat_of[EPOCH(m)]].granted, v))))
#define VOTER_TAKES(m, v) (KIND(m) == FRAME -> TAKES_FRAME(m, v) : TAKES_COMMIT(m, v))
#define MATTERS_TO_VOTER(m, v) (IS_FOR_VOTERS(m) && HAS(powered, v) && VOTER_TAKES(m, v))

/* A copy never goes back: not to an older primary, nor to an older scan of the same one. */
#define IS_NEWS(m, c) \
  (EPOCH(m) >= copy[c].base && EPOCH(m) > copy[c].pledged && \
   (EPOCH(m) >= copy[c].followed || !KEEPS(newest_primary)) && \
   (EPOCH(m) != copy[c].followed || !copy[c].adopted || \
    scan[SUBJECT(m)].cycle >= scan[copy[c].held].cycle || \
    (!KEEPS(rising_cycles) && EPOCH(m) > copy[c].base)))
#define TAKES_SYNC(m, c) (IS_NEWS(m, c) && (EPOCH(m) > copy[c].base || copy[c].role == FOLLOWING))
/* Candidate::can_adopt. */
#define IS_NEXT_RECORD(m, c) \
  (RELAYS && HAS_SIBLING(c) && EPOCH(m) == copy[c].base && EPOCH(m) > copy[c].pledged && \
   (EPOCH(m) == copy[c].followed || !KEEPS(adopt_as_member)) && \
   scan[SUBJECT(m)].cycle == CYCLE(c) + 1 && INCLUDES(SUBJECT(m), copy[c].held))
#define MAY_ADOPT(m, c) (copy[c].role == PROMISING && IS_NEXT_RECORD(m, c))
#define MATTERS_TO_COPY(m, c) \
  (!IS_FOR_VOTERS(m) && ADDRESSEE(m) == c && \
   (KIND(m) != SYNC || TAKES_SYNC(m, c) || MAY_ADOPT(m, c)))

inline judge_alive(m) {
  peer = ADDRESSEE(m);
  if
  :: IS_FOR_VOTERS(m) ->
     is_alive = !KEEPS(final_seal);
     for (j : 0 .. VOTER_LIVES - 1) {
       is_alive = is_alive || ((HAS(powered, j) || j >= NEXT_VOTER_LIFE) && VOTER_TAKES(m, j))
     }
  :: KIND(m) == SYNC ->
     is_alive = IS_NEWS(m, peer) || IS_NEXT_RECORD(m, peer) || !KEEPS(standing_for_life)
  :: KIND(m) == HANDOVER ->
     is_alive = TO(m) == copy[peer].life && copy[peer].followed <= EPOCH(m)
  :: KIND(m) == DISMISS ->
     is_alive = TO(m) == copy[peer].life || !KEEPS(dismissed_by_asker) || !KEEPS(dismissed_by_life);
     /* A copy's base falls only when it is lost, and then the copy has nothing left to give up. */
     is_alive = is_alive && (SUBJECT(m) >= copy[peer].base || !KEEPS(dismissal_rank));
     is_alive = is_alive && (kept == 0 || !SAME_BUT_FOR_RANK(m, network[kept - 1]))
  :: KIND(m) == DISMISSED ->
     /* A primary may still pair a learner that acknowledged before it dropped its copy, and a
      * member may still make a rival of its sibling, and a candidate of any asker. */
     is_alive = TO(m) == copy[peer].life &&
                (HAS(copy[peer].rivals | (DROPS -> copy[peer].acknowledged : 0), FROM(m)) ||
                 (HEARSAY && copy[peer].base != 0 &&
                  (seat_of[copy[peer].base] != peer || (SEATS > 2 && copy[peer].rivals != 0))))
  fi
}

inline end_step() {
  message = 0;
  choice = 0;
  kept = 0;
  slot = 0;
  do
  :: network[slot] == 0 -> break
  :: else ->
     displaced = network[slot];
     network[slot] = 0;
     judge_alive(displaced);
     network[kept] = (is_alive -> displaced : 0);
     kept = kept + is_alive;
     slot++
  od;
  check_state()
}
