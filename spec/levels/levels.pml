/* A controller's level rises only while every copy that could take over can follow it, no host of
 * the earlier release gets such a copy afterwards, and a level that was released stays:
 * src/replica/levels.hpp. The commit may come at any moment, hosts hear of it in any order, and any
 * host may die and boot with either release and an empty disk.
 *
 * Each NO_... setting takes one rule out. */

#ifndef SEATS
#define SEATS 3
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define ALL (BIT(SEATS) - 1)
#define NOBODY SEATS
#define LEADS_RAISED (primary != NOBODY && HAS(raised, primary))

byte up = ALL;
byte old = ALL; /* The hosts that run the earlier release. */
byte knows;     /* Those that know of the commit. */
bool committed;

byte primary;
byte members = 3; /* The copies that could take over, and the primary's. */
byte raised;      /* Those whose ledger has the new level. */
bool released;    /* A scan at that level has left. */

/* What the primary remembers of each seat's last word, which may be from an earlier life. */
byte able, willing;

bool all_follow = true, never_falls = true;

inline hear(s) {
#ifdef NO_FRESH_WORD
  able = able | (BIT(s) & ~old)
#else
  able = (able & ~BIT(s)) | (BIT(s) & ~old)
#endif
}

inline take_scan(s) {
  raised = (LEADS_RAISED -> raised | BIT(s) : raised & ~BIT(s));
  knows = knows | (raised & BIT(s) & ~old);
  hear(s)
}

#ifdef NO_MASK
#define CAN_READ(s) true
#else
#define CAN_READ(s) !(LEADS_RAISED && HAS(old, s))
#endif

#ifdef NO_WAIT
#define RIVALS_ARE_ABLE true
#else
#define RIVALS_ARE_ABLE ((members & ~BIT(primary) & ~able) == 0)
#endif

#ifdef NO_FULL_RELEASE
#define ALL_HOLD_IT true
#else
#define ALL_HOLD_IT (members == raised)
#endif

proctype Host(byte s) {
  do
  :: d_step { HAS(up, s) ->
       up = up & ~BIT(s);
       knows = knows & ~BIT(s);
       members = members & ~BIT(s);
       raised = raised & ~BIT(s);
       primary = (primary == s -> NOBODY : primary) }
  :: d_step { !HAS(up, s) -> up = up | BIT(s); old = old | BIT(s) }
  :: d_step { !HAS(up, s) -> up = up | BIT(s); old = old & ~BIT(s) }
  :: d_step { committed && HAS(up & ~old, s) -> knows = knows | BIT(s) }

  /* A report, which a primary that knows of the commit does not take from an old host. */
  :: d_step { primary != NOBODY && HAS(up & ~members, s) ->
       hear(s);
       willing = (HAS(knows, primary) && HAS(old, s) -> willing : willing | BIT(s)) }
  :: d_step { primary != NOBODY && primary != s && HAS(up & (members | willing), s) && CAN_READ(s) ->
       members = members | BIT(s);
       take_scan(s) }

  /* Any member may win. The others then hold what it holds, or less. */
  :: d_step { primary == NOBODY && HAS(members, s) ->
       primary = s;
       raised = (HAS(raised, s) -> raised : 0);
       able = 0;
       willing = 0 }
  :: d_step { primary == s && HAS(knows, s) && RIVALS_ARE_ABLE -> raised = raised | BIT(s) }
  :: d_step { primary == s && HAS(raised, s) && ALL_HOLD_IT -> released = true }
  od
}

init {
  byte s;
  atomic { for (s : 0 .. SEATS - 1) { run Host(s) } };
  do
  :: committed = true
  :: d_step { all_follow = !raised || !(members & old); assert(all_follow) }
  :: d_step { released && primary != NOBODY -> never_falls = LEADS_RAISED; assert(never_falls) }
  od
}
