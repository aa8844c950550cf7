/* A panel's delayed start undoes none of its later stops, and no stop is lost: has_seen_stop in
 * src/replica/calls/clients.cpp, and ModbusSession::write.
 *
 * The panel has two connections, and sends on either without waiting for answers. Each keeps its
 * order, but may hold requests up for any time. The panel never repeats a request, and need not
 * notice that a host has ended a connection.
 *
 * Each NO_... setting takes one rule out. RESET_OTHERS is another design, in which any write ends
 * the panel's other connections, and hosts need not know which value stops. */

#ifndef REQUESTS
#define REQUESTS 5
#endif

#define NOBODY 2

chan line[2] = [REQUESTS] of { bool, byte }; /* Whether it stops, and its place among all sent. */
bool ended[2];        /* By the host. */
bool opened_since[2]; /* After the latest stop was made. */
byte seen_by = NOBODY;

byte sent, latest_stop;
bool keeps_later_stop = true, makes_every_stop = true;

#define HAS_SEEN_STOP(c) (opened_since[c] || seen_by == c)

inline make_stop(c) {
#if defined(RESET_OTHERS) || defined(NO_LAST_STOPS)
  makes_every_stop = !ended[c];
  assert(makes_every_stop);
#endif
  latest_stop = (place > latest_stop -> place : latest_stop);
#ifdef NO_LATE_STOP_RULE
  seen_by = c;
#else
  seen_by = (HAS_SEEN_STOP(c) -> c : NOBODY);
#endif
  opened_since[0] = false;
  opened_since[1] = false
}

inline judge_start(c) {
#if !defined(RESET_OTHERS) && !defined(NO_STOP_VALUE)
  ended[c] = ended[c] || !HAS_SEEN_STOP(c);
#endif
  keeps_later_stop = ended[c] || place > latest_stop;
  assert(keeps_later_stop)
}

active [2] proctype connection() {
  bool stops;
  byte place;
  opened_since[_pid] = true;
  do
  :: atomic { sent < REQUESTS -> sent++; if :: line[_pid]!true, sent :: line[_pid]!false, sent fi }
  :: atomic { line[_pid]?stops, place ->
       if
       :: stops -> make_stop(_pid)
       :: else -> judge_start(_pid)
       fi;
#ifdef RESET_OTHERS
       ended[1 - _pid] = ended[1 - _pid] || !ended[_pid];
#endif
       place = 0 }
  /* The panel opens a new connection in this one's place. */
  :: atomic { empty(line[_pid]) ->
       ended[_pid] = false;
       opened_since[_pid] = true;
       seen_by = (seen_by == _pid -> NOBODY : seen_by) }
  od
}
