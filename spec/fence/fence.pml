/* An EtherNet/IP adapter's sequence number keeps the outputs of two hosts in order, with no wait
 * and no clock: src/device/enip/driver.cpp. ../lease/lease.pml has the same hosts, and their ARP.
 * ../lease/winners.pml says which of them may take over.
 *
 * A lease here is only a right to send PACKETS packets, which may be used however late, and each
 * packet may be on its way for any time. Each scan replicates the number of some earlier packet,
 * and the cycle whose orders held then.
 *
 * Each NO_... setting takes one rule out. */

#ifndef PACKETS
#define PACKETS 2
#endif
#ifndef SCANS
#define SCANS 3
#endif
#ifndef WINS
#define WINS 2
#endif

#define COPIES 3

typedef Note { byte number; byte cycle }
typedef Copy {
  byte held;       /* A bit for each scan of its history. Later scans have higher bits. */
  byte cycle;
  Note noted;      /* In the held scan. */
  bool is_primary; /* As far as it knows. */
  bool is_own;     /* It made the held scan, and has had no lease from that yet. */
  byte packets;    /* What is left of its lease. */
  byte outputs;    /* The history whose outputs it sends, and its cycle. */
  byte ordered;
  byte number;     /* Of its last packet. */
  Note read;       /* As of its last inputs. */
  byte on_wire;
  byte wire_number
}
Copy copy[COPIES];

#include "winners.pml"

byte scans;
byte device, device_number;
bool never_back = true, never_ignored = true;

inline take(c, from) {
  copy[c].is_primary = false; copy[c].is_own = false;
  copy[c].packets = 0; copy[c].outputs = 0; copy[c].ordered = 0; copy[c].number = 0;
  copy[c].read.number = 0; copy[c].read.cycle = 0;
  copy[c].held = copy[from].held;
  copy[c].cycle = copy[from].cycle;
  copy[c].noted.number = copy[from].noted.number;
  copy[c].noted.cycle = copy[from].noted.cycle
}

#ifdef NO_JUMP
#define LEASES(c) 0
#elif defined(NO_COUNT_OF_SCANS)
#define LEASES(c) 1
#else
#define LEASES(c) (copy[c].cycle - copy[c].noted.cycle)
#endif

#ifdef NO_SECURE
#define IS_SECURE(c) true
#else
#define IS_SECURE(c) ((copy[c].held & ~secure) == 0)
#endif

#ifdef NO_CHECK
#define IS_TAKEN(c) true
#else
#define IS_TAKEN(c) (copy[c].wire_number > device_number)
#endif

proctype host(byte c) {
  do
  :: d_step { copy[c].is_primary && scans < SCANS ->
       copy[c].held = copy[c].held | (1 << scans);
       scans++;
       copy[c].cycle++;
       copy[c].is_own = true;
       if
       :: copy[c].read.cycle != 0 ->
            copy[c].noted.number = copy[c].read.number; copy[c].noted.cycle = copy[c].read.cycle
       :: else
       fi }
  :: d_step { MAY_TAKE(c, (c + 1) % COPIES) -> take(c, (c + 1) % COPIES) }
  :: d_step { MAY_TAKE(c, (c + 2) % COPIES) -> take(c, (c + 2) % COPIES) }
  :: d_step { c == owner && MAY_SECURE -> secure = copy[c].held }
  GROUP_STEPS(c)
  :: d_step { MAY_WIN(c) -> elect(c); copy[c].is_primary = true }
  :: d_step { copy[c].is_own && IS_SECURE(c) ->
       if
       :: copy[c].outputs == 0 -> copy[c].number = copy[c].noted.number + LEASES(c) * PACKETS
       :: else
       fi;
       copy[c].is_own = false;
       copy[c].packets = PACKETS;
       copy[c].outputs = copy[c].held;
       copy[c].ordered = copy[c].cycle }
  :: d_step { copy[c].outputs != 0 ->
       copy[c].read.number = copy[c].number; copy[c].read.cycle = copy[c].ordered }
  :: d_step { copy[c].packets > 0 && copy[c].on_wire == 0 ->
       copy[c].packets--;
       copy[c].number++;
       copy[c].on_wire = copy[c].outputs;
       copy[c].wire_number = copy[c].number }
  :: d_step { copy[c].on_wire != 0 -> copy[c].on_wire = 0; copy[c].wire_number = 0 }
  :: d_step { copy[c].on_wire != 0 ->
       if
       :: IS_TAKEN(c) ->
            never_back = (device & ~copy[c].on_wire) == 0;
            assert(never_back);
            device = copy[c].on_wire;
            device_number = copy[c].wire_number
       :: else ->
            never_ignored = (copy[c].on_wire & ~device) == 0;
#ifndef ONLY_ORDER
            assert(never_ignored)
#endif
       fi;
       copy[c].on_wire = 0;
       copy[c].wire_number = 0 }
  od
}

init {
  atomic { copy[0].is_primary = true; run host(0); run host(1); run host(2) }
}
