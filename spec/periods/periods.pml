/* Leases across a change of period: src/replica/roles/pace.hpp.
 *
 * As in ../lease/lease.pml, whoever wins an epoch holds every secure scan, and may win at any time.
 * That model has the errors of clocks and the flight of requests, so this one leaves them out.
 * Any scan may change the period. A copy may have missed any of the scans before the one it takes.
 * One that has missed none knows when the last long lease ends, and waits no longer. A primary that
 * knows them to have ended says so in a scan.
 *
 * Each NO_... setting takes one rule out. */

#ifndef SCANS
#define SCANS 3
#endif
#ifndef WINS
#define WINS 2
#endif

#define COPIES 3
#define LEASE(is_long) (is_long -> 3 : 1)
#define WAIT(is_long) LEASE(is_long)
#define WINDOW 3
#define UNSET 255

typedef Copy {
  byte held;    /* A bit for each scan of its history. */
  bool is_long; /* These two are replicated: the period, and Ledger::former_period_us. */
  bool former;
  bool ended;   /* Replicated too: Ledger::kLongLeasesEnded. */
  byte cycle;   /* These two name its newest scan. */
  byte epoch;
  bool is_sure; /* It knows that scan to be secure. */
  byte all_end; /* What is left of the leases of all scans that it holds. */
  byte reign;   /* The epoch that it has won. */
  bool is_primary;
  byte offered;
  byte lease;
  byte wait;
  byte window   /* What is left until it may clear `former`. */
}
Copy copy[COPIES];

byte owner, secure, scans, wins;
bool one_writer = true;

#define MAY_WRITE(c) (copy[c].lease > 0 && copy[c].wait == 0)
#define LESS(timer) timer = (timer > 0 && timer != UNSET -> timer - 1 : timer)

#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#ifdef NO_FORMER
#define LONGEST(c) WAIT(copy[c].is_long)
#else
#define LONGEST(c) WAIT(copy[c].is_long || (copy[c].former && !copy[c].ended))
#endif

inline pass(c) {
  LESS(copy[c].offered); LESS(copy[c].lease); LESS(copy[c].wait); LESS(copy[c].window);
  LESS(copy[c].all_end)
}

inline hold(c, has_followed) {
  copy[c].all_end =
      (has_followed -> MIN(MAX(copy[c].all_end, WAIT(copy[c].is_long)), LONGEST(c)) : LONGEST(c));
  copy[c].is_sure = false
}

inline scan(c, next_is_long) {
  copy[c].held = copy[c].held | (1 << scans);
  scans++;
  if
  :: copy[c].is_long && !next_is_long -> copy[c].former = true; copy[c].ended = false; copy[c].window = UNSET
#ifdef NO_END_OF_LEASES
  :: !copy[c].is_long && !next_is_long && copy[c].former -> copy[c].ended = true
#else
  :: !copy[c].is_long && !next_is_long && copy[c].former && copy[c].all_end <= WAIT(false) ->
     copy[c].ended = true
#endif
  :: else
  fi;
  copy[c].is_long = next_is_long;
  if
#ifdef NO_WINDOW
  :: copy[c].former && copy[c].window == UNSET -> copy[c].window = 0
#else
  :: copy[c].former && copy[c].window == UNSET -> copy[c].window = WINDOW
#endif
  :: copy[c].former && copy[c].window == 0 -> copy[c].former = false; copy[c].ended = false; copy[c].window = UNSET
  :: else
  fi;
  copy[c].offered = LEASE(next_is_long);
  copy[c].cycle++;
  copy[c].epoch = copy[c].reign;
  hold(c, true)
}

inline give_up(c) {
  copy[c].is_primary = false;
  copy[c].offered = 0; copy[c].lease = 0; copy[c].window = UNSET;
  copy[c].wait = copy[c].all_end
}

#define MAY_TAKE(c, from) (c != owner && copy[from].is_primary && copy[from].held > copy[c].held)
#ifdef NO_GAPS
#define FOLLOWS(c, from) true
#else
#define FOLLOWS(c, from) \
  (copy[from].cycle == copy[c].cycle + 1 && \
   (copy[from].epoch == copy[c].epoch || copy[c].is_sure) && \
   ((copy[from].held ^ copy[c].held) & (1 << 7)) == 0)
#endif
inline take(c, from) {
  copy[c].is_long = copy[from].is_long;
  copy[c].former = copy[from].former;
  copy[c].ended = copy[from].ended;
  hold(c, FOLLOWS(c, from));
  copy[c].held = copy[from].held;
  copy[c].cycle = copy[from].cycle;
  copy[c].epoch = copy[from].epoch;
  give_up(c)
}

inline win(c) { wins++; owner = c; copy[c].reign = wins; copy[c].is_primary = true }

proctype host(byte c) {
  do
  :: d_step { copy[c].is_primary && scans < SCANS -> scan(c, false) }
  :: d_step { copy[c].is_primary && scans < SCANS -> scan(c, true) }
  :: d_step { MAY_TAKE(c, (c + 1) % COPIES) -> take(c, (c + 1) % COPIES) }
  :: d_step { MAY_TAKE(c, (c + 2) % COPIES) -> take(c, (c + 2) % COPIES) }
  :: d_step { c == owner -> secure = secure | copy[c].held }
  :: d_step { copy[c].offered > 0 && (copy[c].held & ~secure) == 0 ->
       copy[c].lease = copy[c].offered;
       copy[c].is_sure = true;
       copy[c].offered = 0 }
  :: d_step { wins < WINS && c != owner && (secure & ~copy[c].held) == 0 -> win(c) }
  /* A forced resume, with the short period of the newest revision. No scan of the old run becomes
   * secure after it, and none of its copies wins. */
  :: d_step { wins < WINS && c != owner ->
       copy[c].held = secure | (1 << 7);
       secure = copy[c].held;
       copy[c].is_long = false;
       copy[c].ended = false;
#ifdef NO_FORMER_AT_START
       copy[c].former = false;
#else
       copy[c].former = true;
#endif
       hold(c, false);
       give_up(c);
       win(c);
       wins = WINS }
  od
}

init {
  atomic {
    copy[0].window = UNSET; copy[1].window = UNSET; copy[2].window = UNSET;
    copy[0].is_primary = true;
    run host(0); run host(1); run host(2)
  }
  do
  :: d_step { pass(0); pass(1); pass(2) }
  :: d_step { MAY_WRITE(0) + MAY_WRITE(1) + MAY_WRITE(2) > 1 ->
       one_writer = false;
       assert(one_writer) }
  od
}
