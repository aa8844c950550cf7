/* Starts and resumes beside one silent seat: src/replica/start/evidence.cpp and Starter::conclude.
 * One run is live at a time, and a start is one step. ../runs has what happens amid one.
 *
 * RESTARTS is `after_power_loss = "restart"`. Each NO_... setting takes one rule out. */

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
#define CHANGES 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL (BIT(SEATS) - 1)
#define NOBODY SEATS

/* Only scans with a write or a stop get a number, and the last of a run. */
typedef Disk { byte known; byte of_run; byte stored; bool final; byte receipt; byte named }
Disk disk[SEATS], old;
byte copied = NOBODY, put_back;
byte run_now = 1, scan = 1, changes;
bool running = true;
byte coupler_run = 1;  /* The latest that it has obeyed. 0 once it has rebooted. */
byte confirmed;        /* The latest write or stop that two disks had. */
bool has_receipt;
bool keeps_change = true, runs_from_last = true;
byte chosen;
hidden byte i, j, newest, latest, bad, is_clean, may_go, unasked;

inline copy(to, from) {
  to.known = from.known; to.of_run = from.of_run; to.stored = from.stored; to.final = from.final;
  to.receipt = from.receipt; to.named = from.named
}

inline store(seats, ends) {
  scan++;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(seats, i) ->
       disk[i].known = run_now; disk[i].of_run = run_now; disk[i].stored = scan; disk[i].final = ends
    :: else
    fi
  }
}

inline confirm(pair, third) {
  changes++;
  store(pair, false);
  confirmed = scan;
  has_receipt = (third) != 0;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(third, i) -> disk[i].known = run_now; disk[i].receipt = scan; disk[i].named = pair
    :: else
    fi
  };
  skip
}

inline survey(heard) {
  newest = NOBODY;
  latest = 0;
  bad = 0;
  for (i : 0 .. SEATS - 1) {
    if
    :: HAS(heard, i) ->
       latest = MAX(latest, disk[i].known);
       if
       :: newest == NOBODY || disk[i].stored > disk[newest].stored -> newest = i
       :: else
       fi;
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
  is_clean = disk[newest].final && latest <= disk[newest].of_run && coupler_run <= disk[newest].of_run;
#ifdef NO_SOUND_DISKS
  may_go = true;
#else
  may_go = heard == ALL || bad == 0;
#endif
#if defined(RESTARTS)
  unasked = true
#elif defined(NO_COUPLER)
  unasked = is_clean
#else
  unasked = is_clean && (heard == ALL || coupler_run != 0)
#endif
}

/* A start that needs an operator begins stopped, and says which host was silent. */
inline start(heard) {
  survey(heard);
  if
  :: may_go ->
     keeps_change = disk[newest].stored >= confirmed ||
                    (put_back > 0 && heard != ALL && !has_receipt);
#ifdef NO_EXCUSE
     keeps_change = disk[newest].stored >= confirmed;
#endif
     runs_from_last = !unasked || disk[newest].stored >= confirmed;
     assert(keeps_change);
     assert(runs_from_last);
     /* A loss that is excused ends the history. */
     run_now = (disk[newest].stored >= confirmed -> run_now + 1 : STARTS + 1);
     running = disk[newest].stored >= confirmed;
     for (i : 0 .. SEATS - 1) { disk[i].known = (HAS(heard, i) -> run_now : disk[i].known) };
#ifndef NO_FENCE
     coupler_run = (heard != ALL -> run_now : coupler_run);
#endif
     skip
  :: else
  fi
}

proctype Seat(byte s) {
  do
  /* It is the third disk of a change. */
  :: atomic { running && changes < CHANGES ->
       select (chosen : 1 .. ALL);
       d_step {
         if
         :: COUNT(chosen) == 2 -> confirm(chosen, BIT(s) & ~chosen)
         :: else
         fi;
         chosen = 0 } }
  :: d_step { copied == NOBODY && put_back < BACK -> copied = s; copy(old, disk[s]) }
  :: d_step { copied == s && put_back < BACK && !running -> put_back++; copy(disk[s], old) }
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
  :: coupler_run = 0
  :: d_step { running -> coupler_run = run_now }
  :: atomic { running ->
       select (chosen : 1 .. ALL);
       d_step {
         if
         :: COUNT(chosen) == 2 -> store(chosen, true); running = false
         :: else
         fi;
         chosen = 0 } }
  :: atomic { !running && run_now <= STARTS ->
       select (chosen : 1 .. ALL);
       d_step {
         if
         :: COUNT(chosen) + SILENT >= SEATS -> start(chosen)
         :: else
         fi;
         chosen = 0 } }
  od
}
