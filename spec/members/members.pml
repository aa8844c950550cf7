/* A running controller changes its members: src/replica/roles/usher.cpp and state/members.cpp. Its
 * scans put the changes in one order, so the run is one actor here, whichever host is its primary.
 * Any hosts may be silent at any time, the power may fail at any step, and one disk may be put back.
 * The couplers have rebooted and know nothing. The layout has every host.
 *
 * Every host begins with the end of the first run, also one that is no member. So a newcomer is a
 * former host with its old log. The second run is live.
 *
 * NO_PUT_BACK spares the disks. Each other NO_... setting takes one rule out. */

#ifndef SEATS
#define SEATS 3
#endif
#ifndef HOSTS
#define HOSTS (SEATS + 1)
#endif
/* It keeps so many members. */
#ifndef FEWEST
#define FEWEST 1
#endif
/* How often members are made known. One host's coming or going takes two. */
#ifndef STAMPS
#define STAMPS 4
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define EVERYONE (BIT(HOSTS) - 1)
#define MAJORITY(some, set) (2 * COUNT((some) & (set)) > COUNT(set))
#define HALF(some, set) (2 * COUNT((some) & (set)) >= COUNT(set))
#define MIN(one, other) ((one) < (other) -> (one) : (other))

/* By stamp. While a stamp is plain, both are the same set. */
byte seats[STAMPS + 1] = BIT(SEATS) - 1;
byte former[STAMPS + 1] = BIT(SEATS) - 1;
byte stamp;
/* By host, the stamp on its disk. */
byte known[HOSTS];

/* Each of these is a set of hosts. */
byte aware;     /* It knows that the second run began. */
byte has_write; /* It has the write that the second run confirmed. */
byte chosen;

bool running = true, confirmed, spoiled, all_went_back;
/* It has had a single member. */
bool was_alone = SEATS == 1;
bool starts_from_last_end = true, keeps_confirmed_write = true, resume_ends_old_run = true;

hidden byte each, view, stored;

#define IS_JOINT (seats[stamp] != former[stamp])
#define STAYING (seats[stamp] & former[stamp])
#define IS_ONE (COUNT(chosen) == 1)

#ifdef NO_STORE
#define IS_STORED true
#else
#define IS_STORED (HALF(stored, former[stamp]) && MAJORITY(stored, seats[stamp]))
#endif
#ifdef NO_TWO_DISKS
#define IS_SAVED true
#else
#define IS_SAVED \
  (!confirmed || STAYING == former[stamp] || COUNT(STAYING & has_write) >= MIN(2, COUNT(STAYING)))
#endif

#define ARE_QUORUM (MAJORITY(chosen, seats[view]) && MAJORITY(chosen, former[view]))
/* All of the set answer, or else two of each of its majorities. */
#define VOUCH(set) (((set) & ~chosen) == 0 || COUNT((set) & chosen) + COUNT(set) / 2 > COUNT(set))
#ifdef NO_WHOLE_LAYOUT
#define HEARS_SUCCESSORS true
#else
/* One disk stores the step from a set of one or two, so only the newcomers may know of it. */
#define HEARS_SUCCESSORS (chosen == EVERYONE || MIN(COUNT(seats[view]), COUNT(former[view])) > 2)
#endif
#if defined(NO_START) || defined(NO_PUT_BACK) || FEWEST > 2
/* A member that answers must know of the run itself. */
#define SHOWS_RUN false
#else
/* The starter has stored the members that it was told of, and with them the run's start. */
#define SHOWS_RUN (view > 0)
#endif
#define MEMBERS (seats[view] | former[view])

inline publish(next, before) {
  seats[stamp + 1] = next;
  former[stamp + 1] = before;
  was_alone = was_alone || COUNT(next) == 1;
  stamp++
}

/* The chosen hosts tell each other of the newest members that any of them knows. */
inline survey() {
  view = 0;
  stored = 0;
  for (each : 0 .. HOSTS - 1) {
    view = (HAS(chosen, each) && known[each] > view -> known[each] : view);
    stored = stored | (known[each] == stamp -> BIT(each) : 0)
  }
}

inline store(value) {
  for (each : 0 .. HOSTS - 1) {
    known[each] = (HAS(chosen, each) -> value : known[each])
  }
}

init {
  /* A majority has recorded the second run. */
  aware = BIT(SEATS / 2 + 1) - 1;
  do
  :: atomic {
       select (chosen : 1 .. EVERYONE);
       survey();
       if
       :: running && stamp < STAMPS && !IS_JOINT && IS_ONE && COUNT(seats[stamp] ^ chosen) >= FEWEST ->
          publish(seats[stamp] ^ chosen, seats[stamp])
       :: running && stamp < STAMPS && IS_JOINT && IS_STORED && IS_SAVED ->
          publish(seats[stamp], seats[stamp])
       /* The step is taken back. */
       :: running && stamp < STAMPS && IS_JOINT -> publish(former[stamp], seats[stamp])
       :: running && IS_ONE && stamp > 0 ->
          store(stamp);
#ifndef NO_START
          aware = aware | chosen
#endif
       /* Only seats of both sets have copies. Two disks confirm the write, and others save it later. */
       :: running && (chosen & ~STAYING) == 0 &&
          (confirmed || COUNT(chosen) == MIN(2, COUNT(seats[stamp] | former[stamp]))) ->
          confirmed = true;
          has_write = has_write | chosen;
          aware = aware | chosen
       /* A forced resume, while the run goes on beyond its reach. */
       :: running && !spoiled && ARE_QUORUM ->
          resume_ends_old_run = !HALF(~chosen, seats[stamp]) || !HALF(~chosen, former[stamp]);
          assert(resume_ends_old_run)
       :: running -> running = false
#ifndef NO_PUT_BACK
       :: !running && !spoiled && IS_ONE ->
          spoiled = true;
          store(0);
          aware = aware & ~chosen;
          has_write = has_write & ~chosen;
          /* No rule can save what only that disk had: a write, or that the run began at all. */
          confirmed = confirmed && ((has_write & STAYING) != 0 || !was_alone);
          all_went_back = was_alone && (aware & (seats[stamp] | former[stamp])) == 0
#endif
       :: !running && !all_went_back && ARE_QUORUM && VOUCH(seats[view]) && VOUCH(former[view]) &&
          HEARS_SUCCESSORS ->
          starts_from_last_end = (chosen & MEMBERS & aware) != 0 || SHOWS_RUN;
          assert(starts_from_last_end)
       /* A resume that is not forced hears every member, and takes the newest state. */
       :: !running && confirmed && (MEMBERS & ~chosen) == 0 && HEARS_SUCCESSORS ->
          keeps_confirmed_write = (MEMBERS & has_write) != 0;
          assert(keeps_confirmed_write)
       :: true
       fi;
       chosen = 0 }
  od
}
