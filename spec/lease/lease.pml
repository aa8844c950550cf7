/* The lease under which a primary writes to stock devices: src/replica/devices/lease.hpp.
 *
 * winners.pml says which scans are secure, and which copies may win. Any such copy may win at any
 * time, which covers claims and swaps alike, and the old primary may never learn of it. A copy may
 * stand still between any two steps, and scan as often as it likes.
 *
 * Each timer counts down on its own host's clock. In any WAIT + 1 ticks, SLIPS times one host's
 * clock may miss a tick or count it twice. A request is on the wire for up to FLIGHT ticks.
 *
 * With ARP, a request is an announcement of an adapter's moving address, which needs only the lease.
 * One may draw the address back, but not once a later primary has waited: its next one is final.
 *
 * Each NO_... setting takes one rule out. */

#ifndef LEASE
#define LEASE 3
#endif
#ifndef WAIT
#define WAIT 5
#endif
#ifndef SLIPS
#define SLIPS 1
#endif
#ifndef FLIGHT
#define FLIGHT 1
#endif
#ifndef SCANS
#define SCANS 3
#endif
#ifndef WINS
#define WINS 2
#endif

#define COPIES 3

typedef Copy {
  byte held;       /* A bit for each scan of its history. Later scans have higher bits. */
  bool is_primary; /* As far as it knows. */
  byte offered;    /* What is left of the lease that its newest scan would give. */
  byte lease;
  byte wait;
  byte outputs;    /* The history whose outputs it writes. */
  byte checked     /* Those that it has decided to send. */
}
Copy copy[COPIES];

#include "winners.pml"

byte scans;
byte on_wire[COPIES], flight[COPIES];
byte device;
byte slips = SLIPS, refill;
bool one_writer = true, never_back = true, address_stays = true;

#define MAY_WRITE(c) (copy[c].lease > 0 && copy[c].wait == 0)
#define LESS(timer, by) timer = (timer > by -> timer - by : 0)

inline pass(c, by) { LESS(copy[c].offered, by); LESS(copy[c].lease, by); LESS(copy[c].wait, by) }

/* The clock of `odd` moves by `step`. */
inline tick(odd, step) {
  pass(0, (odd == 0 -> step : 1));
  pass(1, (odd == 1 -> step : 1));
  pass(2, (odd == 2 -> step : 1));
  LESS(flight[0], 1); LESS(flight[1], 1); LESS(flight[2], 1);
  LESS(refill, 1);
  slips = (refill == 0 -> SLIPS : slips)
}

#define IS_DUE(c) (on_wire[c] != 0 && flight[c] == 0)
#define MAY_TICK (!IS_DUE(0) && !IS_DUE(1) && !IS_DUE(2))

/* It also resets its connections. */
inline give_up(c) {
  copy[c].is_primary = false;
  copy[c].offered = 0; copy[c].lease = 0; copy[c].outputs = 0; copy[c].checked = 0
}

inline win(c) {
  elect(c);
  copy[c].is_primary = true;
#ifdef NO_OWN_SCAN
  copy[c].offered = LEASE
#endif
}

inline take(c, from) {
  give_up(c);
  copy[c].held = copy[from].held;
#ifndef NO_WAIT
  copy[c].wait = WAIT
#endif
}

#ifdef NO_SECURE
#define IS_SECURE(c) true
#else
#define IS_SECURE(c) ((copy[c].held & ~secure) == 0)
#endif

#ifdef NO_FILTER
#define PASSES(c) true
#else
#define PASSES(c) (copy[c].lease > 0)
#endif

#define IS_LATER(other, c) (MAY_WRITE(other) && (copy[other].outputs & ~on_wire[c]) != 0)

proctype host(byte c) {
  do
  :: d_step { copy[c].is_primary && scans < SCANS ->
       copy[c].held = copy[c].held | (1 << scans);
       scans++;
       copy[c].offered = LEASE }
  :: d_step { MAY_TAKE(c, (c + 1) % COPIES) -> take(c, (c + 1) % COPIES) }
  :: d_step { MAY_TAKE(c, (c + 2) % COPIES) -> take(c, (c + 2) % COPIES) }
  :: d_step { c == owner && MAY_SECURE -> secure = copy[c].held }
  GROUP_STEPS(c)
  /* It learns that its scan is secure, however much later. */
  :: d_step { copy[c].offered > 0 && IS_SECURE(c) ->
#ifdef NO_BEGINNING
       copy[c].lease = LEASE;
#else
       copy[c].lease = copy[c].offered;
#endif
       copy[c].offered = 0;
       copy[c].outputs = copy[c].held }
  :: d_step { MAY_WIN(c) -> win(c) }
#ifdef NO_WAIT_IN_SWAP
  :: d_step { MAY_WIN(c) -> give_up(owner); win(c); copy[c].wait = WAIT - LEASE }
#endif
  /* A restart, with the state from its disk. */
  :: d_step { c != owner && copy[c].held != 0 ->
       give_up(c);
#ifdef NO_WAIT_AT_START
       copy[c].wait = 0
#else
       copy[c].wait = WAIT
#endif
     }

#ifdef ARP
  :: d_step { copy[c].lease > 0 -> copy[c].checked = copy[c].outputs }
#elif !defined(NO_DEVICE)
  :: d_step { MAY_WRITE(c) -> copy[c].checked = copy[c].outputs }
#endif
  :: d_step { copy[c].checked != 0 && on_wire[c] == 0 ->
       on_wire[c] = (PASSES(c) -> copy[c].checked : 0);
       flight[c] = (PASSES(c) -> FLIGHT : 0);
       copy[c].checked = 0 }
  :: d_step { on_wire[c] != 0 ->
#ifdef ARP
       address_stays = !IS_LATER((c + 1) % COPIES, c) && !IS_LATER((c + 2) % COPIES, c);
       assert(address_stays);
#else
       never_back = (device & ~on_wire[c]) == 0;
       assert(never_back);
       device = on_wire[c];
#endif
       on_wire[c] = 0;
       flight[c] = 0 }

  :: d_step { MAY_TICK && slips > 0 -> tick(c, 0); slips--; refill = WAIT }
  :: d_step { MAY_TICK && slips > 0 -> tick(c, 2); slips--; refill = WAIT }
  od
}

init {
  atomic { copy[0].is_primary = true; run host(0); run host(1); run host(2) }
  do
  :: d_step { MAY_TICK -> tick(0, 1) }
  :: d_step { MAY_WRITE(0) + MAY_WRITE(1) + MAY_WRITE(2) > 1 ->
       one_writer = false;
#ifndef ONLY_ORDER
       assert(one_writer)
#endif
     }
  od
}
