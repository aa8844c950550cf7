/* A panel's delayed write overwrites none that was sent later on another connection, and a panel
 * that repeats a refused write gets its turn: src/replica/calls/value_writes.hpp.
 *
 * All connections write one value. Each keeps its order, but may hold requests up for any time, and
 * its panel need not wait for answers. Requests that were held up together come together, so a host
 * knows whether any was on its way when it answered.
 *
 * Both promises cannot be had in full, since a panel that writes in a cycle is always the later one.
 * So here a repeat gives way only to a write that has changed the value. The code refuses more: it
 * also gives way to an unchanged value, until that has been written twice in a row.
 *
 * NO_QUIET, BY_ADDRESS, ONLY_CHANGES and EVERY_WRITE are other rules. */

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

/* The truth: the latest place among the others' writes, and among their changes. */
byte last_write[LINES], last_change[LINES];
bool is_disputed[LINES];
bool keeps_later_write = true, makes_repeat = true;

#if defined(ONLY_CHANGES)
#define CONFLICT(c) missed_change[c]
#elif defined(EVERY_WRITE)
#define CONFLICT(c) missed_write[c]
#else
#define CONFLICT(c) (repeats[c] -> missed_change[c] : missed_write[c])
#endif

#ifdef BY_ADDRESS
#define IS_OTHER(a, b) (ADDRESS(a) != ADDRESS(b))
#else
#define IS_OTHER(a, b) ((a) != (b))
#endif

inline make(c) {
  keeps_later_write = wanted == value || place > (repeats[c] -> last_change[c] : last_write[c]);
  assert(keeps_later_write);
  for (other : 0 .. LINES - 1) {
    if
    :: other != c ->
       last_write[other] = (place > last_write[other] -> place : last_write[other]);
       last_change[other] =
           (wanted != value && place > last_change[other] -> place : last_change[other]);
       is_disputed[other] = is_disputed[other] || wanted != value;
       missed_write[other] = missed_write[other] || IS_OTHER(c, other);
       missed_change[other] = missed_change[other] || (IS_OTHER(c, other) && wanted != value)
    :: else
    fi
  }
  other = 0;
  value = wanted
}

inline answer(c) {
#ifdef NO_QUIET
  is_quiet = true;
#else
  is_quiet = len(line[c]) == 0;
#endif
  if
  :: is_quiet -> missed_write[c] = false; missed_change[c] = false; is_disputed[c] = false
  :: else
  fi
}

active [LINES] proctype connection() {
  bit wanted;
  byte place, other;
  bool is_quiet;
  do
  :: atomic { sent < REQUESTS -> sent++; if :: line[_pid]!0, sent :: line[_pid]!1, sent fi }
  :: atomic { line[_pid]?wanted, place ->
       if
       :: wanted != value && CONFLICT(_pid) ->
          makes_repeat = !repeats[_pid] || is_disputed[_pid];
          assert(makes_repeat);
          answer(_pid);
          repeats[_pid] = repeats[_pid] || is_quiet
       :: else -> make(_pid); answer(_pid); repeats[_pid] = false
       fi;
       wanted = 0; place = 0; is_quiet = false }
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
       other = 0 }
  od
}
