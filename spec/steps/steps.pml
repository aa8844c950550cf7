/* A move of one seat comes to rest, whenever a host dies: src/replica/roles/usher.cpp and
 * recruiter.cpp. spec/members shows that any order of steps is safe. This shows that the primary
 * does not wait in one that healing cannot change, or run alone beside a member that is up.
 *
 * The controller has the first SEATS hosts. The seat of one is to go to host SEATS, and the host
 * after that is free for healing. One host dies at any step, and a second once all is at rest.
 * Healing may never come, as with named hosts. The run is one actor, as in spec/members.
 *
 * DEVICES allows four members, and WITNESS gives the last seat to one. Each NO_... setting takes one
 * rule out. */

#ifndef SEATS
#define SEATS 4
#endif
#define HOSTS (SEATS + 2)
#ifdef DEVICES
#define MOST 4
#else
#define MOST 8
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAJORITY(some, set) (2 * COUNT((some) & (set)) > COUNT(set))
#define HALF(some, set) (2 * COUNT((some) & (set)) >= COUNT(set))
#define LOWEST(set) ((set) & -(set))
#ifdef WITNESS
#define KEEPERS (~BIT(SEATS - 1))
#else
#define KEEPERS (~0)
#endif

/* Each is a set of hosts. While the members are plain, the first two are the same. */
byte seats = BIT(SEATS) - 1, former = BIT(SEATS) - 1, wanted;
byte up = BIT(HOSTS) - 1;
/* The copies that are up. Their disks have the confirmed writes. */
byte copies = 3;
/* The seats that may vote, as of the last scan. */
byte voters = BIT(SEATS) - 1;
/* The closed seat that ranks last. */
byte last;
byte deaths, chosen;
bool heals;
bool rests_in_no_step = true, has_a_standby = true, is_healed = true;

#define MEMBERS (seats | former)
#define IS_JOINT (seats != former)
#define CLOSED (MEMBERS & ~wanted)
#define PARTING \
  (IS_JOINT || (COUNT(seats) <= COUNT(wanted) && COUNT(seats) < MOST) -> 0 : \
   (CLOSED & last -> last : LOWEST(CLOSED)))
#define OPEN (seats & former & ~PARTING)
#define VOTERS (up & ((OPEN & ~up) == 0 || COUNT(OPEN & up) >= 3 -> OPEN : MEMBERS))
#define IS_SAVED (COUNT(copies) > 1 || COUNT(MEMBERS & KEEPERS) <= 2)
#define IS_FREE(seat) (((seat) & (copies | voters)) == 0)
#define CAN_END(next) (HALF(up, former) && MAJORITY(up, next))
#define GOING (former & ~seats)
#define AT_HAND (OPEN & up & KEEPERS & ~copies)
#define DEAD (CLOSED & ~up)
#define NEWCOMER LOWEST(wanted & up & ~seats)
#define FREE_HOST (BIT(HOSTS - 1) & up & ~wanted)
#define MORTAL (up & (COUNT(copies) > 1 -> 255 : ~copies))

#ifdef NO_TAKING_BACK
#define MAY_GO(seat) ((seat) != 0 && IS_FREE(seat) && CAN_END(seats & ~(seat)))
#define IS_TAKEN_BACK false
#else
#define MAY_GO(seat) ((seat) != 0 && IS_FREE(seat) && CAN_END(seats & ~(seat)) && IS_SAVED)
#define IS_TAKEN_BACK (GOING != 0 && (!IS_FREE(GOING) || !IS_SAVED))
#endif
#ifdef NO_LAST_RESORT
#define LAST_RESORT 0
#else
#define LAST_RESORT (PARTING & up & KEEPERS & ~copies)
#endif

#define PICK(set) \
  select (chosen : 0 .. HOSTS - 1); \
  chosen = (HAS(set, chosen) -> BIT(chosen) : LOWEST(set))

inline die() {
  PICK(MORTAL);
  up = up & ~chosen;
  copies = copies & up;
  deaths++;
  chosen = 0
}

init {
  atomic {
    PICK(seats & KEEPERS);
    last = chosen;
    wanted = (seats & ~last) | BIT(SEATS);
    chosen = 0;
    if
    :: heals = true
    :: true
    fi
  }
  do
  :: atomic { deaths == 0 -> die() }
  :: atomic {
       if
       :: voters != VOTERS -> voters = VOTERS
       :: AT_HAND != 0 && COUNT(copies & OPEN) < 2 ->
          PICK(AT_HAND);
          copies = (COUNT(copies & OPEN) == 1 -> copies & OPEN : copies) | chosen;
          chosen = 0
       :: COUNT(copies) == 1 && LAST_RESORT != 0 && AT_HAND == 0 -> copies = copies | LAST_RESORT
       :: !IS_JOINT && MAY_GO(LOWEST(DEAD)) -> seats = seats & ~LOWEST(DEAD)
       :: !IS_JOINT && MAY_GO(PARTING) -> seats = seats & ~PARTING
       :: !IS_JOINT && NEWCOMER != 0 && COUNT(seats) < MOST && CAN_END(seats | NEWCOMER) ->
          seats = seats | NEWCOMER
       :: IS_JOINT && CAN_END(seats) && (GOING == 0 || (IS_FREE(GOING) && IS_SAVED)) ->
          former = seats
       :: IS_JOINT && (!CAN_END(seats) || IS_TAKEN_BACK) ->
          chosen = seats;
          seats = former;
          former = chosen;
          chosen = 0
       /* Healing says nothing in the middle of a step. */
       :: heals && !IS_JOINT && (wanted & ~up & KEEPERS) != 0 && FREE_HOST != 0 && deaths == 1 ->
          wanted = (wanted & up) | FREE_HOST
       :: else ->
          rests_in_no_step = !IS_JOINT;
          assert(rests_in_no_step);
          has_a_standby = COUNT(copies) > 1 || (MEMBERS & up & KEEPERS & ~copies) == 0;
          assert(has_a_standby);
          is_healed = !heals || deaths > 1 || (~up & ~KEEPERS) != 0 ||
                      (seats == wanted && (seats & ~up) == 0);
          assert(is_healed);
          if
          :: deaths == 1 -> die()
          :: else -> break
          fi
       fi }
  od
}
