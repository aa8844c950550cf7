/* Starts and resumes beside one silent seat: src/replica/start/evidence.cpp, Starter::judge_absence
 * and Receipts::outlasts_a_host. One run is live at a time, and a start is one step. ../runs has
 * what happens amid one. A resume that is not refused may also be an unattended restart, which
 * runs the machine. So that must not miss a stop which the last host took alone.
 *
 * TRUSTS is `trust_disks = true`. Each NO_... setting takes one rule out. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef STARTS
#define STARTS 2
#endif
#ifndef BACK
#define BACK 1 /* Disks that are put back. */
#endif
#ifndef SILENT
#define SILENT 1
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef ENDS
#define ENDS 1 /* Whether a run may end cleanly. */
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL (BIT(SEATS) - 1)
#define NOBODY SEATS
#define REBOOTED 0

#ifdef TRUSTS
#define SPARES_ONE true
#else
#define SPARES_ONE (SEATS >= 5)
#endif
#ifdef NO_THIRD_DISK
#define NEEDS_THIRD false
#else
#define NEEDS_THIRD (SEATS >= 5)
#endif

/* Couplers that stayed on show how far the run got. */
#ifdef NO_WAIT_FOR_LAST
#define MAY_RESTART true
#else
#define MAY_RESTART \
  (heard_all || (coupler_run != REBOOTED && applied <= disk[newest].stored))
#endif

/* Only scans with a write or a stop get a number, and the last of a run. */
typedef Disk {
  byte known; byte of_run; byte stored; bool final; byte receipt; byte named; bool hold
}
Disk disk[SEATS], old;
byte copied = NOBODY, put_back;
byte run_now = 1, scan = 1, changes;
bool running = true;
byte coupler_run = 1;  /* The latest that it has heard of. */
byte confirmed;        /* The latest write or stop that was confirmed. */
bool is_held;          /* A hold has been confirmed. */
byte applied;          /* The scan of such a stop, as the coupler has it. */
byte lone_stop;        /* The latest stop that only one disk got. */
bool keeps_change = true, keeps_hold = true, keeps_lone_stop = true;
byte chosen, recorded;
hidden byte i, j, newest, latest, bad, holds, is_ahead, is_clean, is_vouched, may_go, heard_all;

inline copy(to, from) {
  to.known = from.known; to.of_run = from.of_run; to.stored = from.stored; to.final = from.final;
  to.receipt = from.receipt; to.named = from.named; to.hold = from.hold
}

inline store(seats, ends) {
  scan++;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(seats, i) ->
       disk[i].known = run_now; disk[i].of_run = run_now; disk[i].stored = scan; disk[i].final = ends
    :: else
    fi
  };
  skip
}

inline confirm(pair, third) {
  changes++;
  store(pair, false);
  confirmed = scan;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(third, i) -> disk[i].receipt = scan; disk[i].named = pair
    :: else
    fi
  };
  skip
}

inline survey(heard) {
  newest = NOBODY;
  latest = 0; bad = 0; holds = 0; is_ahead = false;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(heard, i) && (newest == NOBODY || disk[i].stored > disk[newest].stored) -> newest = i
    :: else
    fi
  };
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(heard, i) ->
       latest = MAX(latest, disk[i].known);
       holds = holds | disk[i].hold;
       is_ahead = is_ahead || disk[i].receipt > disk[newest].stored;
       for (j : 0 .. SEATS - 1) {
         if
         :: HAS(heard & disk[i].named, j) && MAX(disk[j].stored, disk[j].receipt) < disk[i].receipt ->
            bad = bad | BIT(j)
         :: else
         fi
       }
    :: else
    fi
  };
  is_clean = disk[newest].final && latest <= disk[newest].of_run && !is_ahead;
  is_vouched = SEATS == 3 && is_clean && coupler_run <= disk[newest].of_run;
#ifndef NO_COUPLER
  is_vouched = is_vouched && coupler_run != REBOOTED;
#endif
#ifdef NO_SOUND_DISKS
  bad = 0;
  is_ahead = false;
#endif
  heard_all = heard == ALL;
  may_go = heard_all || (bad == 0 && !is_ahead && (SPARES_ONE || is_vouched))
}

/* A majority records it. Beside a silent seat all do that answer, and it fences the coupler. */
inline start(heard) {
  survey(heard);
  if
  :: may_go ->
     keeps_change = disk[newest].stored >= confirmed;
     assert(keeps_change);
#ifdef LONE_STOPS
     keeps_lone_stop = !MAY_RESTART || disk[newest].stored >= lone_stop;
     assert(keeps_lone_stop);
     lone_stop = 0;
#endif
     keeps_hold = holds || !is_held;
     assert(keeps_hold);
     /* A run that begins stopped ends the history. */
     running = !holds;
     run_now = (holds -> STARTS + 1 : run_now + 1);
     for (i : 0 .. SEATS - 1) { disk[i].known = (HAS(recorded, i) -> run_now : disk[i].known) };
#ifndef NO_FENCE
     coupler_run = (heard != ALL -> run_now : coupler_run);
#endif
#ifndef NO_PROMISE
     coupler_run = (SEATS == 3 && is_clean && recorded != ALL && heard == ALL && coupler_run != REBOOTED ->
                    run_now : coupler_run);
#endif
     skip
  :: else
  fi
}

inline take_hold(seats) {
  for (i : 0 .. SEATS - 1) { disk[i].hold = disk[i].hold || HAS(seats, i) };
#if defined(NO_WARY_HOLD) || defined(TRUSTS)
  is_held = true
#else
  is_held = seats == ALL || SEATS != 3 || coupler_run == REBOOTED
#endif
}

proctype Seat(byte s) {
  do
  /* It is the third disk of a change, unless it is one of the two. */
  :: atomic { running && changes < CHANGES ->
       select (chosen : 1 .. ALL);
       d_step {
         if
         :: COUNT(chosen) == 2 && !(NEEDS_THIRD && HAS(chosen, s)) -> confirm(chosen, BIT(s) & ~chosen)
         :: else
         fi;
         chosen = 0 } }
#ifdef LONE_STOPS
  /* It has outlived the others, takes a stop, and then loses power too. */
  :: d_step { running -> store(BIT(s), false); lone_stop = scan; applied = scan; running = false }
#endif
  /* Seats are alike, so it is enough that the first goes back. */
  :: d_step { s == 0 && copied == NOBODY && put_back < BACK -> copied = s; copy(old, disk[s]) }
  :: d_step { copied == s && put_back < BACK && !running -> put_back++; copy(disk[s], old) }
  /* All answer, and it does not record the start. */
  :: d_step { !running && run_now <= STARTS -> recorded = ALL & ~BIT(s); start(ALL); recorded = 0 }
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. SEATS - 1) { disk[n].known = 1; disk[n].of_run = 1; disk[n].stored = 1 };
    for (n : 0 .. SEATS - 1) { run Seat(n) }
  };
  do
  :: running = false
  :: coupler_run = REBOOTED
  :: d_step { running -> coupler_run = run_now }
  :: atomic { ENDS && running ->
       select (chosen : 1 .. ALL);
       d_step { store(chosen, true); running = false; chosen = 0 } }
  :: atomic { !running && run_now <= STARTS ->
       select (chosen : 1 .. ALL);
       d_step {
         if
         :: COUNT(chosen) + SILENT >= SEATS -> recorded = chosen; start(chosen); recorded = 0
         :: else
         fi;
         chosen = 0 } }
  :: atomic { ENDS && !running && !is_held && run_now <= STARTS ->
       select (chosen : 1 .. ALL);
       d_step {
         if
         :: 2 * COUNT(chosen) > SEATS -> take_hold(chosen)
         :: else
         fi;
         chosen = 0 } }
  od
}
