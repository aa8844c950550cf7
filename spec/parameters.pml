/* The bounds of one search. spec/configurations.txt sets them. */

#ifndef SEATS
#define SEATS 2 /* 2 to 4 */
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
#define DISMISSALS 0 /* up to 4 with RESTARTS, or 2 with four seats */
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

/* Whether a primary that has a standby may pair another. */
#ifndef MOVES
#define MOVES 0
#endif

/* Whether copies follow the rules for a group of three. */
#ifndef GROUPS
#define GROUPS 0
#endif

/* The members that the first primary starts with. */
#ifndef STANDBYS
#define STANDBYS 1
#endif

/* Who may give up a claim at any time before it commits, and not only a hopeless one: with 1 a
 * member that has a sibling, with 2 any member, though it has asked its primary to give up. */
#ifndef RELENTS
#define RELENTS 0
#endif

/* Whether members pass records to each other, and candidates take them. */
#ifndef RELAYS
#define RELAYS 0
#endif

/* Whether a second member is paired only once the first has answered after the newcomer. That keeps
 * a deposed primary from pairing a life at the heir's seat. It is off so that searches allow more
 * than the product. Turn it on with two pairings and a dismissal: journal/three-copies-model.md. */
#ifndef FRESH_PAIRING
#define FRESH_PAIRING 0
#endif

/* Whether a primary of two members may become a follower at any time. */
#ifndef RESIGNS
#define RESIGNS 0
#endif

/* Whether epochs are claimed only in rising order, and the seats that claim at all, as a bit mask.
 * Both shorten the hunt for a long trace. */
#ifndef IN_ORDER
#define IN_ORDER 0
#endif
#ifndef CLAIMERS
#define CLAIMERS 15
#endif

/* Whether two members may take over without any votes, which saves two rounds at every segment.
 * It is off because a primary then stops when both members fail. Turn it on to check that design:
 * journal/three-copies-model.md. */
#ifndef PAIR_DECIDES
#define PAIR_DECIDES 0
#endif

/* Whether a learner may drop its copy for want of a primary. That counts as a dismissal. */
#ifndef DROPS
#define DROPS 0
#endif

/* Whether a copy may give up to its primary unasked, as its host exits. That counts as a dismissal. */
#ifndef DEPARTS
#define DEPARTS 0
#endif

/* Whether a change of roster may have voters abstain. */
#ifndef ABSTENTIONS
#define ABSTENTIONS 0
#endif

/* Whether a primary with no member waits for one: `on_standby_loss = "stop"`. */
#ifndef WAITS
#define WAITS 0
#endif

/* Whether the run has only just started, so that no scan has had a voter. No copy can win then, so
 * it needs CHECKS_WINNERS=0. */
#ifndef JUST_STARTED
#define JUST_STARTED 0
#endif

/* Whether the voters are witnesses, and each shares a rack with a seat. Voter 0 votes alone at first,
 * in the rack of seat 2. It needs GROUPS, three seats and two spare voters. */
#ifndef WITNESSES
#define WITNESSES 0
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
  name_heir, seal_grant, learner_loses_base, newest_primary, rising_cycles, standing_for_life,
  dismissal_rank, only_rival, dismissed_by_asker, dismissed_by_life, mediation_base,
  keep_with_base,
  joint_quorum, joint_frames, joint_seal, one_change_at_a_time, abstainers_in_rescue,
  primary_releases_for_two, wait_after_swap,
  answer_if_applied, applied_by_primary, heir_keeps_up, member_majority, alone_before_voters,
  halt_if_sealed,
  wait_for_uninformed, duty_if_informed, informed_by_version, rising_versions,
  sibling_with_scan, secure_for_all, wait_for_stayer, grow_after_roster,
  roster_if_informed, roster_for_both, member_joint_quorum, joint_through_repeats,
  proof, rescue_as_proof, pledge_not_ahead, pledge_fence, pledge_by_life, pledge_in_epoch,
  pledge_of_sibling, parting_cycle, member_never_asks, member_ignores_confirmation,
  heir_not_written_off, primary_stays_rival, hearsay_for_two, claim_anew, asker_stays_out,
  follow_up_new_life, follow_up_anew, reborn_drops_silently, adopt_as_member,
  later_primary, only_primaries_mediate, heir_holds_scan, one_pair_commits, wait_for_heir,
  three_witnesses, rack_dies_in_calm, leaver_was_told,
  primary_needs_backing, one_side, offer_binds, claim_above_offer, wait_for_offerer, primary_may_stop
};
#ifndef WITHOUT
#define WITHOUT nothing
#endif
#define KEEPS(rule) (WITHOUT != rule)
