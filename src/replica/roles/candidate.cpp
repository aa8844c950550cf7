#include "replica/roles/candidate.hpp"

#include "replica/roles/ballots.hpp"

namespace vplc::replica {

using wire::Step;
using wire::Verdict;

Candidate::Candidate(Copy& copy) : copy_(copy), began_(copy.context.now()) {
  VPLC_INVARIANT(copy.has_base() && !copy.rivals.empty());
  if (copy.has_sibling() && copy.epoch == copy.base) {
    sibling_ = {copy.place.sibling, copy.place.siblings_life};
    copy.fellow = copy.rivals.first().seat;
  }
  copy.releaser.begin(copy.held);
  start_round(Step::promise);
}

const Roster& Candidate::roster(std::size_t which) const {
  return which == 0 ? copy_.roster() : copy_.agreed;
}

bool Candidate::in_both(auto&& test) const {
  return test(roster(0), tallies_[0]) && test(roster(1), tallies_[1]);
}

/// An heir must not pass the succession to a copy that the last winner has written off. So whoever
/// committed last comes first. Failing that, a standby names its sibling, as the primary is
/// suspect.
void Candidate::name_heir() {
  Rivals& rivals = copy_.rivals;
  const bool was_overtaken = newest_committed_ > copy_.base;
  const SeatIndex committer = was_overtaken ? wire::seat_of(newest_committed_) : wire::kNoSeat;
  // A sibling with another scan would have to be filled before it could rescue the controller.
  // That does not hold for a scan that neither has acknowledged, which nobody can have released.
  const Cycle acknowledged = copy_.held.cycle - (copy_.unacknowledged == copy_.held.cycle ? 1 : 0);
  const bool differs = copy_.siblings_cycle != 0 && copy_.siblings_cycle != copy_.held.cycle &&
                       !(pledged_ && copy_.siblings_cycle == acknowledged);
  if (copy_.has_sibling() && sibling_.life != 0 &&
      (was_overtaken ? committer == sibling_.seat : !differs)) {
    const bool primary_is_out = in_both([](const Roster& voters, const Tally& tally) {
      return voters.is_majority(tally.with_sibling);
    });
    if (primary_is_out) rivals.clear();
    rivals.add(sibling_);
    rivals.put_first(sibling_.seat);
  }
  rivals.put_first(committer);
}

void Candidate::start_round(Step step) {
  Context& context = copy_.context;
  if (step == Step::promise) {
    epoch_ = copy_.highest = wire::epoch_above(copy_.highest, context.spec.seat);
  } else {
    name_heir();
    copy_.rebase(epoch_);
    progressed_at_ = context.now();
  }
  ask_for_time();
  context.note(step == Step::promise ? Milestone::claimed : Milestone::promised, epoch_,
               copy_.held.cycle);
  step_ = step;
  ticket_ = context.services.draw();
  tallies_ = {};
  voted_posts_ = 0;
  newest_applied_ = {};
  newest_committed_ = {};
  turned_away_ = false;
  outbid_at_ = rebid_at_ = win_at_ = kNever;
  round_began_ = context.now();
  context.note_takeover(round_began_ + context.timing.period / 6);
  copy_.courtesy.begin_round(round_began_);
  ask(round_began_);
}

/// If the votes are slow, the other copies would take this one for dead, and fence it as it wins.
void Candidate::ask_for_time() {
  Context& context = copy_.context;
  const Duration needs = copy_.courtesy.wait(context.now(), context.services.paths);
  if (needs < context.timing.suspicion) return;
  for (const Rival rival : copy_.rivals.all()) {
    context.to_seat(rival.seat, wire::Word{.seat = context.spec.seat,
                                           .sender_life = copy_.life,
                                           .life = rival.life,
                                           .claim = epoch_,
                                           .needs = needs});
  }
}

void Candidate::ask(Instant now) {
  Context& context = copy_.context;
  const Timing& timing = context.timing;
  if (!copy_.may_seek_votes()) {
    asked_at_ = now;
    retry_at_ = now + std::max(timing.claim_retry, std::min((now - began_) / 4, timing.slow_retry));
    return;
  }
  const bool overdue = now - began_ >= timing.dismissal;
  // A coupler that was off when its segment voted is not asked for in a hurry.
  const std::uint64_t posts = context.posts_of(roster(0).members() | roster(1).members());
  const SeatIndex heir = copy_.heirless ? wire::kNoSeat : copy_.rivals.first().seat;
  const wire::Claim claim{step_, epoch_, copy_.base, copy_.held, heir, ticket_, context.address()};
  // Once it has had to ask twice, multicast may be what fails.
  has_repeated_ = has_repeated_ || now != round_began_;
  if (has_repeated_) {
    if (voted_posts_ == 0) context.doubt_multicast(posts);
    context.to_posts(overdue ? posts : posts & ~voted_posts_, claim);
  } else {
    context.claim_at(posts, claim);
  }
  if (copy_.has_sibling() && !pledged_) copy_.tell_sibling(epoch_);
  if (overdue) {
    // Its primary may hold released scans that it lacks, and must not give up to it.
    if (!copy_.has_sibling()) {
      // Following that primary again, it could lose it to its own old request.
      if (copy_.epoch == copy_.base) copy_.left = std::max(copy_.left, copy_.epoch);
      for (const Rival rival : copy_.rivals.all()) copy_.ask_to_give_up(rival, epoch_);
    }
    copy_.storage.keep(copy_.image, copy_.held, copy_.highest, now);
  }
  asked_at_ = now;
  const Duration retry = context.recovers(now) ? timing.stagger : timing.claim_retry;
  retry_at_ = now + (overdue ? timing.slow_retry : std::max(retry, (now - began_) / 4));
}

Turn Candidate::on_vote(const wire::Vote& vote, Instant arrived) {
  if (vote.ticket != ticket_) return Turn::stay;
  const bool is_first = !has_bit(voted_posts_, vote.post);
  if (is_first) copy_.courtesy.on_vote(copy_.context.now());
  voted_posts_ |= bit(vote.post);
  // A coupler that its segment has no ballot for comes back only with a new life.
  for (Tally& tally : tallies_) tally.out |= copy_.context.voters_at(vote.post);
  for_each_ballot(copy_.context, vote, [&](std::size_t voter, const wire::Ballot& ballot) {
    count(voter, ballot, arrived);
  });
  if (outbid_at_ != kNever && (is_first || rebid_at_ == kNever)) stand_back();
  if (step_ == Step::promise) return judge_promises();
  if (!would_pass(0, true)) return Turn::stay;
  // With the sibling's word no output need be degraded, which is worth a short wait.
  win_at_ = began_ + copy_.context.timing.siblings_word;
  // It is not worth a trip.
  const Instant last_call = copy_.timetable().last_claim;
  if (arrived < last_call + copy_.context.timing.frame_retry)
    win_at_ = std::min(win_at_, last_call);
  if (copy_.siblings_cycle == 0) win_at_ = std::min(win_at_, copy_.timetable().takeover);
  return sibling_.life == 0 || pledged_ || arrived >= win_at_ ? win() : Turn::stay;
}

Turn Candidate::on_word(const wire::Word& word) {
  if (word.needs != Duration()) return Turn::stay;
  if (word.claim != Epoch::none) {
    if (copy_.base > word.group) return Turn::stay;
    // Of two standbys that claim, the one that is behind or bids lower gives way, but only once.
    const bool had_pledged = copy_.left >= word.group;
    if (!had_pledged && copy_.has_sibling() && copy_.base == word.group &&
        std::pair(word.cycle, word.claim) < std::pair(copy_.held.cycle, epoch_)) {
      copy_.tell_sibling(epoch_);
      return Turn::stay;
    }
    copy_.answer_claim(word);
    return had_pledged || copy_.left < word.group ? Turn::stay : Turn::give_way;
  }
  if (word.group != group_ || word.sender_life != sibling_.life) return Turn::stay;
  if (word.cycle > copy_.held.cycle) return copy_.has_sibling() ? Turn::give_way : Turn::stay;
  if (!word.pledge || (word.parted && !copy_.has_sibling())) return Turn::stay;
  pledged_ = true;
  sibling_is_level_ = word.cycle == copy_.held.cycle;
  if (word.parted) sibling_.life = 0;
  if (word.cycle + 1 >= copy_.held.cycle) copy_.ready_heir = sibling_.life;
  return step_ == Step::promise ? judge_promises() : win_at_ != kNever ? win() : Turn::stay;
}

void Candidate::count(std::size_t voter, const wire::Ballot& ballot, Instant arrived) {
  copy_.learn_of(ballot.promised);
  for (std::size_t which = 0; which < tallies_.size(); ++which) {
    if (!roster(which).has(voter, ballot.life)) continue;
    if (ballot.verdict == Verdict::granted) tallies_[which].granted |= only(voter);
    if (ballot.verdict != Verdict::turned_away) tallies_[which].out &= ~only(voter);
    if (ballot.committed > copy_.base) {
      tallies_[which].ahead |= only(voter);
      if (wire::seat_of(ballot.committed) == sibling_.seat)
        tallies_[which].with_sibling |= only(voter);
    }
    if (ballot.verdict == Verdict::granted) {
      newest_committed_ = std::max(newest_committed_, ballot.committed);
    }
    if (ballot.applied.cycle > newest_applied_.cycle) newest_applied_ = ballot.applied;
    turned_away_ = turned_away_ || ballot.verdict == Verdict::turned_away;
    if (ballot.promised > epoch_) outbid_at_ = std::min(outbid_at_, arrived);
  }
}

void Candidate::stand_back() {
  const Context& context = copy_.context;
  const Timing& timing = context.timing;
  rebid_at_ = outbid_at_ +
              std::max({timing.claim_retry, std::min((outbid_at_ - began_) / 2, timing.slow_retry),
                        copy_.courtesy.wait(context.now(), context.services.paths)});
}

bool Candidate::would_pass(const CouplerSet& hoped, bool has_proof) const {
  const auto granting = [&](const Tally& tally) { return tally.granted | (hoped & ~tally.out); };
  const bool commits = step_ == Step::commit;
  const bool current = in_both([&](const Roster& voters, const Tally& tally) {
    return voters.is_majority(commits ? granting(tally) : granting(tally) & ~tally.ahead);
  });
  if (commits) return current;
  const bool unanimous = in_both([&](const Roster& voters, const Tally& tally) {
    return voters.is_everyone(granting(tally));
  });
  const bool holds_applied = !newest_applied_ || copy_.lineage.holds(newest_applied_);
  return (current && has_proof) || (unanimous && holds_applied);
}

void Candidate::describe_hopes(SeatStatus& status) const {
  const CouplerSet voters = roster(0).members() | roster(1).members();
  status.stranded = would_pass(kCouplerVoters, has_proof());
  if (would_pass(voters, has_proof())) {
    for (std::size_t which = 0; which < tallies_.size(); ++which) {
      const Tally& tally = tallies_[which];
      status.awaited_witnesses |=
          witnesses_among(roster(which).members() & ~tally.granted & ~tally.out);
    }
  }
  if (!copy_.has_sibling()) {
    status.awaited_copies = copy_.rivals.seats();
  } else if (!pledged_ && would_pass(voters, true)) {
    status.awaited_copies = bit(copy_.place.sibling);
  }
}

Turn Candidate::judge_promises() {
  if (would_pass(0, has_proof())) {
    start_round(Step::commit);
    // The commit is on its way meanwhile. A damaged copy goes no further.
    copy_.context.services.outbox.flush();
    return copy_.audit(true) ? Turn::stay : Turn::give_up;
  }
  // A scan was released without it, so its sibling will not pledge.
  if (!has_proof() && newest_applied_.cycle > copy_.held.cycle) return Turn::give_up;
  const bool may_be_current = in_both(
      [](const Roster& voters, const Tally& tally) { return voters.is_majority(~tally.ahead); });
  const bool unanimous = in_both(
      [](const Roster& voters, const Tally& tally) { return voters.is_everyone(tally.granted); });
  return !may_be_current && (turned_away_ || unanimous) ? Turn::give_up : Turn::stay;
}

bool Candidate::is_overtaking(Epoch primary) const {
  const Context& context = copy_.context;
  const Instant now = context.now();
  // Until the primary's first frames, even a repeat of a lost request can fence it.
  const Instant fenced = now < began_ + context.timing.period ? asked_at_ : round_began_;
  return primary < epoch_ && !turned_away_ && now < fenced + context.timing.frame_retry;
}

void Candidate::mediate(const wire::Dismiss& dismiss) {
  if (!copy_.rivals.has_one_besides(dismiss.sender_life)) return;
  const bool outbids = dismiss.base == copy_.base && dismiss.epoch > epoch_;
  if (outbids) copy_.learn_of(dismiss.epoch);
  // Votes that are still on their way would let it win, and forget the asker.
  if (outbids || (dismiss.base > copy_.base && step_ == Step::commit)) start_round(Step::promise);
  copy_.pass_on(dismiss);
}

Turn Candidate::on_dismissed(Life life) {
  Rivals& rivals = copy_.rivals;
  const bool is_heir = rivals.first().life == life;
  // A standby's sibling may have given up to the primary. Its word then counts only while there are
  // two rivals, so the primary's is taken last. It is repeated at every request.
  const bool from_primary = life != sibling_.life && sibling_.life != 0;
  const bool is_early = from_primary && rivals.has_one_besides(life);
  if (copy_.has_sibling() || is_early || !rivals.remove(life)) return Turn::stay;
  if (copy_.last_rival.life != 0) {
    rivals.set(std::exchange(copy_.last_rival, {}));
    return Turn::stay;
  }
  if (!rivals.empty()) {
    // The voters know the heir by its seat, where another life may yet be paired.
    if (is_heir && step_ == Step::commit) start_round(Step::promise);
    return Turn::stay;
  }
  return copy_.audit(true) ? win() : Turn::give_up;
}

bool Candidate::lacks_voters() const {
  return (roster(0).members() | roster(1).members()) == 0;
}

/// No copy of a later epoch resigns to it, so it could never win.
Turn Candidate::on_stored(ScanId scan) const {
  return lacks_voters() && scan.epoch > copy_.base ? Turn::give_up : Turn::stay;
}

void Candidate::follow_up(const wire::Dismissed& dismissed) {
  const bool was_primary = wire::seat_of(copy_.epoch) == copy_.context.spec.seat;
  if (!was_primary || copy_.heirless || !copy_.rivals.only(dismissed.life) ||
      dismissed.to.became == 0)
    return;
  copy_.last_rival = {copy_.rivals.first().seat, dismissed.to.became};
  copy_.rivals.set({dismissed.to.seat, dismissed.to.life});
  copy_.heirless = true;
  if (step_ == Step::commit) start_round(Step::promise);
}

Turn Candidate::win() {
  copy_.context.note_takeover(copy_.context.now() + copy_.context.timing.period / 8);
  copy_.rebase(epoch_);
  if (std::exchange(copy_.heirless, false)) copy_.rivals.clear();
  copy_.last_rival = {};
  // The voters now turn away every rival but the heir.
  if (!copy_.rivals.empty()) copy_.rivals.set(copy_.rivals.first());
  if (copy_.rivals.first().life != copy_.ready_heir) copy_.ready_heir = 0;
  copy_.planner.recall(copy_.ledger());
  copy_.heir_is_level = sibling_is_level_ && copy_.ready_heir != 0;
  copy_.fellow_is_near = pledged_ && copy_.ready_heir == 0;
  if (sibling_.life != 0 && copy_.ready_heir == 0) copy_.planner.strike(sibling_.seat);
  if (copy_.fellow == copy_.rivals.first().seat) copy_.fellow = sibling_.seat;
  return Turn::win;
}

Turn Candidate::poll(Instant drained) {
  if (drained >= win_at_) return win();
  if (drained >= rebid_at_) {
    start_round(Step::promise);
  } else if (drained >= retry_at_) {
    const Timing& timing = copy_.context.timing;
    Services& services = copy_.context.services;
    const bool is_overdue = drained - asked_at_ >= timing.period;
    // With no vote for two requests, the field is more likely behind than both are lost.
    if (!is_overdue && voted_posts_ == 0 && asked_at_ != round_began_ &&
        !services.recovery.may_repeat_again(timing, drained)) {
      retry_at_ = drained + timing.stagger;
      return Turn::stay;
    }
    // A repeat draws two datagrams from each post.
    const bool affordable = is_overdue || services.spare_effort.spend(2);
    retry_at_ = asked_at_ + timing.period;
    if (affordable) ask(copy_.context.now());
  }
  return Turn::stay;
}

}  // namespace vplc::replica
