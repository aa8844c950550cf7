/* A controller begins from its initial values only once: Census::judge, Census::bad_disks and
 * Starter::is_enough. A disk may be lost at any time, and its replacement may wrongly be formatted.
 * Every seat answers, since nothing begins from initial values unforced while one is silent.
 *
 * Each NO_... setting takes one rule out. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef LOSSES
#define LOSSES (SEATS - 1)
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define ALL (BIT(SEATS) - 1)

/* Sets of seats. A log that does not know of the start is lost. */
byte formatted = ALL, knows_start, has_state;
byte recorded, losses;
bool is_recording, has_run;
bool begins_once = true;

#ifdef NO_ALL_SEATS
#define IS_ENOUGH (2 * COUNT(recorded) > SEATS)
#else
#define IS_ENOUGH (recorded == ALL)
#endif

#define LOST (ALL & ~knows_start)
#ifdef NO_DOUBT
#define BAD_DISKS (knows_start != 0 && COUNT(LOST) >= 2 -> LOST : LOST & ~formatted)
#else
#define BAD_DISKS (knows_start != 0 -> LOST : LOST & ~formatted)
#endif

proctype Seat(byte s) {
  do
  :: d_step { is_recording -> knows_start = knows_start | BIT(s); recorded = recorded | BIT(s) }
  :: d_step { has_run -> knows_start = knows_start | BIT(s) }
  :: d_step { has_run && HAS(knows_start, s) -> has_state = has_state | BIT(s) }
  :: atomic { losses < LOSSES ->
       losses++;
       knows_start = knows_start & ~BIT(s);
       has_state = has_state & ~BIT(s);
       if
       :: formatted = formatted | BIT(s)
       :: formatted = formatted & ~BIT(s)
       fi }
  od
}

init {
  byte n;
  atomic { for (n : 0 .. SEATS - 1) { run Seat(n) } };
  do
  /* By itself, or by a plain resume that finds no state. */
  :: d_step { !is_recording && has_state == 0 && BAD_DISKS == 0 ->
       /* With no sign of a loss left, it is the resume of a run that saved nothing. */
       begins_once = !has_run || knows_start == ALL;
       assert(begins_once);
       is_recording = true;
       recorded = 0 }
  :: d_step { is_recording && IS_ENOUGH -> is_recording = false; has_run = true }
  :: is_recording = false
  od
}
