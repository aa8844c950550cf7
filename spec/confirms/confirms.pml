/* What a plain resume makes of disks that are put back: src/replica/roles/receipts.cpp, and
 * Census::gone_back, Census::ran_on_one_disk and has_stale_disk. Seat 0 is the primary. Any other
 * seat may become its standby, or cease to be. The site loses power once, and some disks then get
 * an older copy.
 *
 * A restart after a power loss goes by the same rules, unless NO_DOUBT_IN_RESTART. With
 * WITNESS the last seat never has a copy, and gets the mark too. Each NO_... setting takes one rule
 * out. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef LAST
#define LAST 3
#endif
#ifndef BACK
#define BACK 2 /* Disks that are put back. */
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define ALONE 0
#define SLACK 1 /* The cycles by which a disk may be behind, and not be stale. */

typedef Disk { byte stored; byte receipt; byte named }
Disk disk[SEATS], old[SEATS];
byte copied;           /* The disks that will be put back. */
byte cycle = 1, standby = 1;
byte sent, sent_names; /* The latest receipt, which may be lost or late. */
byte kept;             /* The latest that a third seat has said it has. */
byte written, stopped; /* The cycles of a confirmed write, and of a stop on one disk. */
byte alone_from;
byte copied_in;        /* When the copy of seat 0 was taken, and whether it had the mark. */
bool was_marked;
bool keeps_write = true, keeps_stop = true;
hidden Disk found[SEATS];
hidden byte i, j, newest, gone_back, holders, doubts, lacks_marked;

inline copy(to, from) { to.stored = from.stored; to.receipt = from.receipt; to.named = from.named }

inline keep(s, receipt_cycle, names) {
  if
  :: receipt_cycle > disk[s].receipt -> disk[s].receipt = receipt_cycle; disk[s].named = names
  :: else
  fi
}

#if !defined(STOPS) || defined(ANY_COPY)
#define MAY_COPY(s) true
#elif defined(NO_MARK)
#define MAY_COPY(s) (s != 0 || (standby == ALONE && disk[0].stored > alone_from))
#else
/* What vplc assumes: no copy is from the moments before a lone primary has marked its disk. One
 * from earlier still is allowed, though every receipt may have been lost. */
#define MAY_COPY(s) true
#define WAS_EARLY (copied_in + SLACK < MAX(disk[1].stored, disk[SEATS - 1].stored))
#define IS_ASSUMED_AWAY (HAS(copied, 0) && !was_marked && !WAS_EARLY)
#endif

#ifndef IS_ASSUMED_AWAY
#define IS_ASSUMED_AWAY false
#endif

#ifdef WITNESS
#define IS_WITNESS(s) (s == SEATS - 1)
#else
#define IS_WITNESS(s) false
#endif

#ifdef NO_THIRD_SEAT
#define IS_KNOWN(c) true
#else
#define IS_KNOWN(c) (kept >= c)
#endif

inline resume() {
  newest = 0;
  gone_back = 0;
  doubts = false;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(copied, i) -> copy(found[i], old[i])
    :: else -> copy(found[i], disk[i])
    fi
  };
  for (i : 0 .. SEATS - 1) {
    newest = MAX(newest, found[i].stored);
    holders = 0;
    for (j : 0 .. SEATS - 1) {
      holders = holders + (found[j].stored >= found[i].receipt);
      if
      :: HAS(found[i].named, j) && MAX(found[j].stored, found[j].receipt) < found[i].receipt ->
         gone_back = gone_back | BIT(j)
      :: else
      fi
    };
    doubts = doubts || (COUNT(found[i].named) == 1 && holders < 2)
  };
#ifndef NO_STALE
  for (i : 0 .. SEATS - 1) {
    doubts = doubts || MAX(found[i].stored, found[i].receipt) + SLACK < newest
  };
#endif
#ifdef NO_DOUBT_IN_RESTART
  doubts = false;
#endif
#ifdef NO_MARKED_STATE
  lacks_marked = false;
#else
  lacks_marked = COUNT(found[SEATS - 1].named) == 1 && found[SEATS - 1].receipt > newest;
#endif
  keeps_write = COUNT(gone_back) >= 2 || lacks_marked || newest >= written;
  keeps_stop = gone_back != 0 || doubts || newest >= stopped || IS_ASSUMED_AWAY;
  assert(keeps_write);
  assert(keeps_stop)
}

proctype Seat(byte s) {
  do
  :: d_step { s == 0 || s == standby -> disk[s].stored = cycle }
  :: d_step { keep(s, sent, sent_names) }
  :: d_step { IS_WITNESS(s) && disk[0].named == BIT(0) -> keep(s, disk[0].receipt, BIT(0)) }
  :: d_step { disk[s].receipt > kept && COUNT(disk[s].named | BIT(s)) >= 3 -> kept = disk[s].receipt }
  :: d_step { !HAS(copied, s) && COUNT(copied) < BACK && MAY_COPY(s) ->
       copied = copied | BIT(s);
#ifdef STOPS
       copied_in = cycle;
       was_marked = standby == ALONE && disk[0].receipt > alone_from;
#endif
       copy(old[s], disk[s]) }
#ifdef STOPS
  /* A marked copy and the stop fall in one spell with no standby. */
  :: d_step { s != 0 && !IS_WITNESS(s) && !was_marked && stopped == 0 && (!HAS(copied, 0) || standby != ALONE) ->
       standby = s }
#else
  :: d_step { s != 0 && !IS_WITNESS(s) -> standby = s }
#endif
  od
}

init {
  byte n;
  atomic { for (n : 0 .. SEATS - 1) { run Seat(n) } };
  do
  :: d_step { cycle < LAST -> cycle++ }
  :: d_step { standby != ALONE -> standby = ALONE; alone_from = cycle }
  :: d_step { standby != ALONE && disk[0].stored > sent && disk[standby].stored > sent ->
       sent++;
       sent_names = BIT(0) | BIT(standby) }
#ifndef NO_MARK
  :: d_step { standby == ALONE && disk[0].stored > alone_from ->
#ifdef MARK_FOR_ALL
       sent = disk[0].stored;
       sent_names = BIT(0);
#endif
       keep(0, disk[0].stored, BIT(0)) }
#endif
#ifdef STOPS
  :: d_step { standby == ALONE && stopped == 0 && disk[0].stored > alone_from ->
       stopped = disk[0].stored }
#else
  :: d_step { standby != ALONE && disk[0].stored > written && disk[standby].stored > written &&
              IS_KNOWN(written + 1) -> written++ }
#endif
  :: d_step { resume() }
  od
}
