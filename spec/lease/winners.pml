/* Which scans are secure, and which copy may win, for lease.pml and ../fence/fence.pml.
 *
 * Without TRIO it takes one thing from ../ownership.pml: whoever wins holds every secure scan.
 *
 * With TRIO nothing is taken for granted. The primary has two standbys, of which either may lag,
 * and a tie-breaker. The rules are those of Primary::check_secure and Candidate::would_pass, with
 * each round of votes as one step. ../ownership.pml has their messages, and three voters. */

byte owner, secure, wins;

#define HOLDS(c, history) (((history) & ~copy[c].held) == 0)
#define IS_AHEAD(from, c) (c != owner && copy[from].held > copy[c].held)

#ifndef TRIO

#define MAY_TAKE(c, from) (IS_AHEAD(from, c) && copy[from].is_primary)
#define MAY_SECURE true
#define MAY_WIN(c) (wins < WINS && c != owner && HOLDS(c, secure))
inline elect(c) { wins++; owner = c }
#define GROUP_STEPS(c)

#else

/* A bit for each copy that the owner has paired. While there is none, the `heir` may rescue. */
byte standbys = 6, heir;
/* The newest history whose frame the tie-breaker has applied. */
byte applied;
bool winner_holds_secure = true;

#define IN(set, c) (((set) >> (c)) & 1)
#define SIBLING(c) (3 - owner - (c))
#define HOLDERS \
  (standbys & (HOLDS(0, copy[owner].held) | HOLDS(1, copy[owner].held) << 1 | \
               HOLDS(2, copy[owner].held) << 2))
#define IS_CLEARED (HOLDERS != 0 || standbys == 0)

/* A standby takes scans from the owner or its sibling. An heir may still follow an earlier primary. */
#define MAY_TAKE(c, from) \
  (IS_AHEAD(from, c) && \
   (from == owner || (IN(standbys, c) -> IN(standbys, from) : \
                      copy[from].is_primary && (!IN(heir, c) || HOLDS(from, copy[c].held)))))

#ifdef NO_SECOND_WORD
#define MAY_SECURE IS_CLEARED
#else
#define MAY_SECURE ((standbys != 0 && HOLDERS == standbys) || applied == copy[owner].held)
#endif

#ifdef NO_PLEDGE
#define HAS_PROOF(c) IN(standbys, c)
#else
#define HAS_PROOF(c) \
  (IN(standbys, c) && (!IN(standbys, SIBLING(c)) || HOLDS(c, copy[SIBLING(c)].held)))
#endif

#ifdef NO_NEWEST_APPLIED
#define MAY_RESCUE(c) IN(standbys | heir, c)
#else
#define MAY_RESCUE(c) (IN(standbys | heir, c) && HOLDS(c, applied))
#endif

#define MAY_WIN(c) (wins < WINS && (HAS_PROOF(c) || MAY_RESCUE(c)))

/* The product names one of its rivals as heir. Here both stay able to rescue, which allows more. */
inline elect(c) {
#ifndef ONLY_ORDER
  winner_holds_secure = HOLDS(c, secure);
  assert(winner_holds_secure);
#endif
  wins++;
  heir = (standbys | heir | 1 << owner) & ~(1 << c);
  standbys = 0;
  owner = c
}

/* The tie-breaker applies a frame. The owner pairs a copy that is level, or votes out a standby. */
#define GROUP_STEPS(c) \
  :: d_step { c == owner && IS_CLEARED -> applied = copy[c].held } \
  :: d_step { c != owner && !IN(standbys, c) && copy[c].held == copy[owner].held && IS_CLEARED -> \
       standbys = standbys | 1 << c; heir = 0; copy[c].is_primary = false } \
  :: d_step { c != owner && IN(standbys, c) && IN(standbys, SIBLING(c)) -> \
       standbys = 0; heir = 1 << c }

#endif
