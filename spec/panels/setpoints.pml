/* A panel's delayed write overwrites none that was sent later on another connection, and a panel
 * that repeats a refused write gets its turn: src/replica/calls/value_writes.hpp.
 *
 * All connections write one value. Each keeps its order, but may hold requests up for any time, and
 * its panel need not wait for answers. Requests that were held up together come together, so a host
 * knows whether any was on its way when it answered.
 *
 * A panel that writes in a cycle is always the later one. So a refused panel gets a turn, in which
 * the others' writes that change nothing wait. A turn ends with a change, or at any time, and
 * then its repeat is owed nothing. The code lets only those wait that go on with a series.
 *
 * NO_QUIET, BY_ADDRESS, ONLY_CHANGES, EVERY_WRITE and EASY_REPEAT are other rules. */

#ifndef REQUESTS
#define REQUESTS 4
#endif

#define LINES 3
#define ADDRESS(c) ((c) / 2)

chan line[LINES] = [REQUESTS] of { bit, byte }; /* A value, and its place among all sent. */
bit value;
byte sent;

/* What the primary knows of the other connections since this one's last answer. */
bool missed_write[LINES], missed_change[LINES];
bool repeats[LINES];
byte turn = LINES;

/* The truth: the latest place among the others' writes. */
byte last_write[LINES];
bool keeps_later_write = true, makes_repeat = true;

#if defined(ONLY_CHANGES)
#define CONFLICT(c) missed_change[c]
#elif defined(EASY_REPEAT)
#define CONFLICT(c) (repeats[c] -> missed_change[c] : missed_write[c])
#else
#define CONFLICT(c) missed_write[c]
#endif

#if defined(EVERY_WRITE) || defined(EASY_REPEAT)
#define MUST_WAIT(c) false
#else
#define MUST_WAIT(c) (turn != LINES && turn != (c) && line[c]?[eval(value), _])
#endif

#ifdef BY_ADDRESS
#define IS_OTHER(a, b) (ADDRESS(a) != ADDRESS(b))
#else
#define IS_OTHER(a, b) ((a) != (b))
#endif

inline end_turn() {
  if
  :: turn != LINES -> repeats[turn] = false; turn = LINES
  :: else
  fi
}

inline make(c) {
  keeps_later_write = wanted == value || place > last_write[c];
  assert(keeps_later_write);
  for (other : 0 .. LINES - 1) {
    if
    :: other != c ->
       last_write[other] = (place > last_write[other] -> place : last_write[other]);
       missed_write[other] = missed_write[other] || IS_OTHER(c, other);
       missed_change[other] = missed_change[other] || (IS_OTHER(c, other) && wanted != value)
    :: else
    fi
  }
  other = 0;
  if
  :: wanted != value || turn == c -> end_turn()
  :: else
  fi;
  value = wanted
}

inline answer(c) {
#ifdef NO_QUIET
  is_quiet = true;
#else
  is_quiet = len(line[c]) == 0;
#endif
  if
  :: is_quiet -> missed_write[c] = false; missed_change[c] = false
  :: else
  fi
}

active [LINES] proctype connection() {
  bit wanted;
  byte place, other;
  bool is_quiet;
  do
  :: atomic { sent < REQUESTS -> sent++; if :: line[_pid]!0, sent :: line[_pid]!1, sent fi }
  :: atomic { len(line[_pid]) > 0 && !MUST_WAIT(_pid) ->
       line[_pid]?wanted, place;
       if
       :: wanted != value && CONFLICT(_pid) ->
          makes_repeat = !repeats[_pid];
          assert(makes_repeat);
          answer(_pid);
          end_turn();
          turn = _pid;
          repeats[_pid] = is_quiet
       :: else -> make(_pid); answer(_pid); repeats[_pid] = false
       fi;
       wanted = 0; place = 0; is_quiet = false }
  :: atomic { turn == _pid -> end_turn() }
  /* A read. */
  :: atomic { empty(line[_pid]) -> answer(_pid); is_quiet = false }
  /* A takeover. The new primary does not know which writes changed the value, nor whose they were,
   * nor what has been refused. */
  :: atomic { _pid == 0 && sent > 0 ->
       for (other : 0 .. LINES - 1) {
         missed_write[other] = true;
         missed_change[other] = true;
         repeats[other] = false
       }
       turn = LINES;
       other = 0 }
  od
}
