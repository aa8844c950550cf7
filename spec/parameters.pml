/* The bounds of one search. spec/configurations.txt sets them. */

#ifndef SEATS
#define SEATS 2 /* 2 or 3 */
#endif
#ifndef VOTERS
#define VOTERS 1 /* in the first roster */
#endif
#ifndef SPARE_VOTERS
#define SPARE_VOTERS 0 /* powered, but not in the first roster */
#endif
#ifndef EPOCHS
#define EPOCHS 2 /* after the first; up to 6 */
#endif
#ifndef SCANS
#define SCANS 1 /* after the first, by all copies together; up to 6 */
#endif

/* How often each of these may happen in one run. */
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef DISMISSALS
#define DISMISSALS 0 /* up to 4, with RESTARTS */
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif
#ifndef ROSTERS
#define ROSTERS 0
#endif
#ifndef PAIRINGS
#define PAIRINGS 0
#endif
#ifndef SWAPS
#define SWAPS 0
#endif

/* Whether an owner that has a standby may pair another. */
#ifndef MOVES
#define MOVES 0
#endif

/* Whether a learner may drop its copy for want of an owner. That counts as a dismissal. */
#ifndef DROPS
#define DROPS 0
#endif

/* Whether a change of roster may have voters abstain. */
#ifndef ABSTENTIONS
#define ABSTENTIONS 0
#endif

/* With 0 a broken variant has to do worse than leave no copy able to win. */
#ifndef CHECKS_WINNERS
#define CHECKS_WINNERS 1
#endif

/* A broken variant sets WITHOUT to one of these rules. */
mtype = {
  nothing,
  frame_fence, commit_fence, heir_check, final_seal, voter_lives,
  wait_for_ack, base_check, every_voter, newest_scan, commit_majority,
  name_heir, seal_grant, learner_loses_base, newest_owner, rising_cycles, standing_for_life,
  dismissal_rank, only_rival, dismissed_by_asker, dismissed_by_life, mediation_base,
  keep_with_base,
  joint_quorum, joint_frames, joint_seal, one_change_at_a_time, abstainers_in_rescue,
  owner_releases_for_two, wait_after_swap
};
#ifndef WITHOUT
#define WITHOUT nothing
#endif
#define KEEPS(rule) (WITHOUT != rule)
