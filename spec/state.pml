/* What the copies and voters hold. Sets of scans, lives and voters are bit masks. */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define ALL_OF(count) (BIT(count) - 1)
#define WITHIN(part, whole) (((part) & ~(whole)) == 0)
#define BUT_FIRST(set) ((set) & ((set) - 1))
#define SEVERAL(set) (BUT_FIRST(set) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A roster has a bit for each of five members, then one for each of the first three to abstain. */
#define MEMBERS(roster) ((roster) & 31)
#define ABSTAINS(v) BIT((v) + 5)
#define COUNTED(roster) (MEMBERS(roster) & ~((roster) >> 5))
#define MAJORITY(set, roster) (2 * COUNT((set) & COUNTED(roster)) > COUNT(COUNTED(roster)))

/* Only the order of epochs matters, so they are small numbers, given to a seat on first use. */
#define LAST_EPOCH (EPOCHS + 1)
byte seat_of[LAST_EPOCH + 1];

#define NO_SEAT 3
#define NEXT_SEAT(c) (((c) + 1) % SEATS)
#define PREVIOUS_SEAT(c) (((c) + SEATS - 1) % SEATS)

/* A copy's life is its seat, plus 3 for each fresh start. */
#define SEAT_OF_LIFE(life) ((life) % 3)
#define LIVES_AT(seat) (4681 << (seat)) /* every third bit */
#define SEAT_IN(lives) ((((lives) & LIVES_AT(1)) != 0) + 2 * (((lives) & LIVES_AT(2)) != 0))
#define LAST_LIFE 14

/* Scans are numbered in the order in which they were computed. 0 is none. */
typedef Scan {
  byte cycle;
  byte history; /* itself and all that led to it */
  byte roster;
  bool shared /* a second host has held it */
}
Scan scan[SCANS + 2];
#define INCLUDES(later, earlier) ((earlier) == 0 || HAS(scan[later].history, earlier))

#define FOLLOWING 0 /* as standby, heir or learner */
#define PROMISING 1
#define COMMITTING 2
#define OWNING 3

typedef Copy {
  byte role;
  byte life;
  byte held;
  bool adopted; /* `held` came from the owner of `followed` */
  byte base; /* an owner's base is the epoch that it owns */
  byte followed; /* the highest epoch that it has followed or owned */
  byte epoch; /* the highest that it has followed, claimed or offered */
  byte heir;
  byte old_roster; /* while a rival may not know of the new one */
  /* Voters that granted the current promise, commit or seal. Of those that promised: */
  byte granted;
  byte ahead; /* have committed above the base */
  byte unmatched; /* have applied a scan that the copy lacks */
  short rivals;
  short paired; /* the rivals that an owner waits for */
  short acknowledged; /* the lives that hold the owner's newest scan */
  short retiring /* the standby that a planned move has asked to give up */
}
Copy copy[SEATS];
#define ROSTER(c) scan[copy[c].held].roster
#define IS_CLAIMING(c) (copy[c].role == PROMISING || copy[c].role == COMMITTING)
#define OWNS(c, e) (copy[c].role == OWNING && copy[c].base == (e))

/* Each life of a coupler is a voter of its own: a reboot ends one and powers the next. */
#define VOTER_LIVES (VOTERS + SPARE_VOTERS + REBOOTS) /* up to 5 */
#define NEXT_VOTER_LIFE (VOTERS + SPARE_VOTERS + used.reboots)
typedef Voter {
  byte promised;
  byte committed;
  byte heir;
  byte applied
}
Voter voter[VOTER_LIVES];
byte powered;

typedef Used {
  byte scans;
  byte restarts;
  byte dismissals;
  byte reboots;
  byte rosters;
  byte pairings;
  byte swaps
}
Used used;

/* What the current step has picked. Both are 0 between steps. */
int message;
byte choice;

/* Scratch space inside a d_step. */
hidden byte i, j, sender, peer

inline clear_votes(c) {
  copy[c].granted = 0;
  copy[c].ahead = 0;
  copy[c].unmatched = 0
}

inline enter(c, new_role) {
  copy[c].role = new_role;
  copy[c].heir = NO_SEAT;
  copy[c].paired = 0;
  copy[c].acknowledged = 0;
  copy[c].retiring = 0;
  clear_votes(c)
}

inline own_epoch(c, owned) {
  enter(c, OWNING);
  copy[c].base = owned;
  copy[c].followed = owned;
  copy[c].adopted = true;
  copy[c].epoch = MAX(copy[c].epoch, owned)
}

/* Any epoch of `seat` above those that copy `c` knows. A restarted host may pick one again. */
#define IS_FREE(e, c, seat) \
  (e <= LAST_EPOCH && e > copy[c].epoch && (seat_of[e] == NO_SEAT || seat_of[e] == (seat)))
#define ANY_FREE(c, seat) \
  (IS_FREE(2, c, seat) || IS_FREE(3, c, seat) || IS_FREE(4, c, seat) || \
   IS_FREE(5, c, seat) || IS_FREE(6, c, seat) || IS_FREE(7, c, seat))

inline pick_epoch(picker, seat) {
  if
  :: IS_FREE(2, picker, seat) -> choice = 2
  :: IS_FREE(3, picker, seat) -> choice = 3
  :: IS_FREE(4, picker, seat) -> choice = 4
  :: IS_FREE(5, picker, seat) -> choice = 5
  :: IS_FREE(6, picker, seat) -> choice = 6
  :: IS_FREE(7, picker, seat) -> choice = 7
  fi
}

/* The seat of either rival. There are at most two. */
inline pick_rival(picker) {
  if
  :: choice = SEAT_IN(copy[picker].rivals ^ BUT_FIRST(copy[picker].rivals))
  :: SEVERAL(copy[picker].rivals) -> choice = SEAT_IN(BUT_FIRST(copy[picker].rivals))
  fi
}
