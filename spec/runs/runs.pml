/* How a resume replaces a run whose copies may still be alive: src/replica/start/starter.cpp,
 * start/tenure.cpp, start/recall.cpp and seat.cpp. ../ownership.pml shows that a run has one history, so here any of
 * its copies may act for it. A message that is late or lost is a step that comes late or never.
 *
 * Each NO_... setting takes one rule out. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef COUPLERS
#define COUPLERS 1
#endif
#ifndef RESUMES
#define RESUMES 1
#endif
#ifndef REBOOTS
#define REBOOTS 1
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef FORCES
#define FORCES 1 /* Whether a resume may be forced. */
#endif
#ifndef FORGETS
#define FORGETS 0 /* Disks that are emptied, or get an old log. */
#endif
#ifndef REACHES
#define REACHES 0 /* Whether a resume reaches every coupler that is on, so that their word counts. */
#endif
#ifndef NEIGHBOURS
#define NEIGHBOURS 0 /* Whether two couplers share a segment, and one vouches for the other. */
#endif

#define NONE 0
#define FIRST 1
#define RUNS (FIRST + RESUMES + 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MAJORITY(set) (2 * COUNT(set) > SEATS)
#define EVERYONE(set) ((set) == BIT(SEATS) - 1)
#ifdef NO_OVERLAP
#define LEAVES_NO_MAJORITY(set) (2 * COUNT(set) + 1 >= SEATS)
#else
#define LEAVES_NO_MAJORITY(set) (2 * COUNT(set) >= SEATS)
#endif
/* A state is its run and a count of writes. A higher one is newer. */
#define STATE(r, writes) ((r) * 8 + (writes))
#define RUN_OF(state) ((state) / 8)
#define WRITES_OF(state) ((state) % 8)

typedef Seat {
  byte copy;   /* The run that it has a copy of. */
  byte known;  /* On disk: the latest run that it knows of. */
  byte stored  /* On disk. */
}
typedef Run {
  byte writes;
  byte roster[COUPLERS];
  byte met[COUPLERS];  /* The lives that it had seen when it asked the seats. */
  byte vouchers;       /* The seats that have answered since. Empty if it is not asking. */
  byte doubted;        /* Those of them whose memories were not whole. */
  byte began_in        /* For the promises: the latest run when it asked. */
}
typedef Coupler {
  byte life;
  byte committed;
  byte floor  /* For the promises: it has met this run, or has booted since this run began. */
}

Seat seat[SEATS];
Run term[RUNS];
Coupler coupler[COUPLERS];
byte reboots, writes, forgets;
byte partial;  /* The seats whose memories are not whole. */

/* The resume that is under way. */
byte next = FIRST, reported, agreed, taken;
bool resuming, forced, fenced;

/* For the promises: the latest run that began, and the newest state that it must not lose. */
byte latest = FIRST, confirmed;
bool drives_no_coupler = true, answers_no_client = true, keeps_newer_state = true;
bool keeps_confirmed_writes = true;
byte i;

inline hear_of(s, r) {
  if
  :: seat[s].copy < r -> seat[s].copy = NONE
  :: else
  fi;
  seat[s].known = MAX(seat[s].known, r)
}

inline forget_resume() {
  resuming = false;
  forced = false;
  fenced = false;
  reported = 0;
  agreed = 0;
  taken = 0
}

/* Run `r` answers a call that came while `then` was the latest run, and that may be a write. */
inline serve(s, r, then) {
  answers_no_client = r >= then;
  assert(answers_no_client);
  if
  :: writes < WRITES ->
     writes++;
     term[r].writes++;
     seat[s].stored = STATE(r, term[r].writes);
     if
     :: r == latest -> confirmed = seat[s].stored
     :: else
     fi
  :: true
  fi
}

#define R (seat[s].copy)
#define PROVEN (LEAVES_NO_MAJORITY(term[R].vouchers & ~term[R].doubted) || EVERYONE(term[R].vouchers))
#ifdef NO_DOUBT
#define DOUBT(t) 0
#else
#define DOUBT(t) (partial & BIT(t))
#endif
#ifdef NO_PROOF
#define TRUSTS(c) true
#define LIFE(c) coupler[c].life
#else
#define TRUSTS(c) PROVEN
#ifdef NO_FRESH_PROOF
#define LIFE(c) coupler[c].life
#else
#define LIFE(c) term[R].met[c]
#endif
#endif
#ifdef NO_KNOWN_VOUCHER
#define IS_MEMBER(c) true
#else
#define IS_MEMBER(c) (term[R].roster[c] == coupler[c].life)
#endif
#ifdef NO_REFUSAL
#define REFUSES(t) false
#else
#define REFUSES(t) (seat[t].known > R)
#endif
#ifdef NO_ALL_DISKS
#define ENOUGH(set) MAJORITY(set)
#else
#define ENOUGH(set) (forced -> MAJORITY(set) : EVERYONE(set))
#endif

/* What seat `s` may do with seat `t`. */
proctype Pair(byte s, t) {
  do
  :: d_step { R != NONE && seat[t].known > R -> hear_of(s, seat[t].known) }
  :: d_step { R != NONE && HAS(term[R].vouchers, s) && seat[t].known <= R ->
       term[R].vouchers = term[R].vouchers | BIT(t);
       term[R].doubted = term[R].doubted | DOUBT(t) }
  :: d_step { R != NONE && !REFUSES(t) && seat[t].copy < R ->
       keeps_newer_state = RUN_OF(seat[t].stored) <= R;
       assert(keeps_newer_state);
       hear_of(t, R);
       seat[t].copy = R;
       seat[t].stored = STATE(R, term[R].writes) }
  od
}

/* What seat `s` may do with coupler `c`. */
proctype Wire(byte s, c) {
  do
  :: d_step { R != NONE && TRUSTS(c) -> term[R].roster[c] = LIFE(c) }
  /* A segment answers, and with REACHES is fenced, for all of its couplers at once. */
  :: d_step { NEIGHBOURS && R != NONE && IS_MEMBER(c) && coupler[c].committed <= R ->
       term[R].roster[COUPLERS - 1 - c] = coupler[COUPLERS - 1 - c].life }
  :: d_step { R != NONE && coupler[c].committed > R -> hear_of(s, coupler[c].committed) }
  :: d_step { R != NONE && term[R].roster[c] == coupler[c].life && coupler[c].committed <= R ->
       drives_no_coupler = R >= coupler[c].floor;
       assert(drives_no_coupler);
       coupler[c].committed = R;
       coupler[c].floor = R }
  /* Seats that have restarted catch up from a primary that a coupler still obeys. */
  :: d_step { REACHES && R != NONE && IS_MEMBER(c) && coupler[c].committed <= R ->
       for (i : 0 .. SEATS - 1) {
         if
         :: HAS(partial, i) -> seat[i].known = MAX(seat[i].known, R)
         :: else
         fi
       }
       i = 0;
       partial = 0 }
  /* A coupler that no later run could reach has no way to know of one. */
  :: atomic { R != NONE && IS_MEMBER(c) && coupler[c].committed <= R ->
       serve(s, R, coupler[c].floor) }
  od
}

proctype Host(byte s) {
  do
  :: d_step { R != NONE -> seat[s].copy = NONE }
  :: d_step { R != NONE && seat[s].known == R ->
       term[R].vouchers = BIT(s);
       term[R].doubted = DOUBT(s);
       term[R].began_in = latest;
       for (i : 0 .. COUPLERS - 1) { term[R].met[i] = coupler[i].life }
       i = 0 }
  :: atomic { R != NONE && PROVEN -> serve(s, R, term[R].began_in) }

  /* It comes back with an empty disk. */
  :: d_step { forgets < FORGETS && (REACHES || !resuming) ->
       forgets++;
       partial = partial | BIT(s);
       seat[s].copy = NONE;
       seat[s].known = NONE;
       seat[s].stored = 0 }
  /* Or with a log from before any resume, which it doubts as it does every log. */
  :: d_step { forgets < FORGETS && (REACHES || !resuming) ->
       forgets++;
       partial = partial | BIT(s);
       seat[s].copy = NONE;
       seat[s].known = FIRST;
       seat[s].stored = 0 }
  /* Later it learns from the other seats what it forgot. */
  :: d_step { HAS(partial, s) ->
       for (i : 0 .. SEATS - 1) { hear_of(s, seat[i].known) }
       i = 0;
       partial = partial & ~BIT(s) }

#ifdef OWN_WORD
  /* With `trust_disks` a log that is not empty needs nobody's word. A partner that vouches for a
   * log which looks as it did when the two parted comes to the same. */
  :: d_step { HAS(partial, s) && seat[s].known != NONE -> partial = partial & ~BIT(s) }
  :: d_step { FORGETS == 0 && !HAS(partial, s) -> seat[s].copy = NONE; partial = partial | BIT(s) }
#endif

  /* Its part in a resume. */
  :: d_step { resuming && agreed == 0 && !fenced ->
       reported = reported | BIT(s);
       taken = MAX(taken, seat[s].stored) }
  :: d_step { resuming && ENOUGH(reported) ->
       hear_of(s, next);
       agreed = agreed | BIT(s);
#ifndef NO_SECOND_LOOK
       if
       :: seat[s].stored > taken -> forget_resume()
       :: else
       fi
#endif
     }
  :: d_step { REACHES && resuming && !fenced && ENOUGH(agreed) && HAS(agreed, s) ->
       fenced = true;
       for (i : 0 .. COUPLERS - 1) { coupler[i].committed = next }
       i = 0;
#ifndef NO_SECOND_AGREEMENT
       agreed = 0
#endif
     }
  :: atomic { resuming && fenced == REACHES && ENOUGH(agreed) && HAS(agreed, s) ->
       keeps_confirmed_writes = forced || taken >= confirmed;
       assert(keeps_confirmed_writes);
       for (i : 0 .. COUPLERS - 1) {
         if
         :: coupler[i].floor = next;
#ifndef NO_FENCE
            coupler[i].committed = next
#endif
         :: true
         fi
       }
       i = 0;
       latest = next;
       confirmed = taken;
       seat[s].copy = next;
       term[next].writes = WRITES_OF(taken);
       forget_resume() }
  od
}

init {
  byte s, other;
  atomic {
    for (s : 0 .. COUPLERS - 1) {
      coupler[s].life = 1;
      coupler[s].committed = FIRST;
      term[FIRST].roster[s] = 1
    }
    seat[0].copy = FIRST;
    for (s : 0 .. SEATS - 1) {
      seat[s].known = FIRST;
      run Host(s);
      for (other : 0 .. SEATS - 1) {
        if
        :: other != s -> run Pair(s, other)
        :: else
        fi
      }
      for (other : 0 .. COUPLERS - 1) { run Wire(s, other) }
    }
  }
  do
  :: atomic { next < FIRST + RESUMES ->
       next++;
       forget_resume();
       resuming = true;
       if
       :: FORCES -> forced = true
       :: forced = false
       fi }
  :: atomic { reboots < REBOOTS ->
       reboots++;
       select (s : 0 .. COUPLERS - 1);
       coupler[s].life++;
       coupler[s].committed = NONE;
       coupler[s].floor = latest;
       s = 0 }
  od
}
