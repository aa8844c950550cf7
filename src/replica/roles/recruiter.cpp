#include "replica/roles/recruiter.hpp"

#include "replica/exchange/exchange.hpp"
#include "replica/roles/last_resort.hpp"
#include "replica/start/save_times.hpp"

namespace vplc::replica {
namespace {

using wire::Standing;

constexpr Duration kSurveyInterval = 100ms;
/// A survey costs as much as two scans. Lateness and a rack's death take every controller from its
/// best seats at once, so the search for those must cost far less than the scans do, or it keeps an
/// overload going. See journal/idle-cost.md.
constexpr int kScansPerSurvey = 10;
constexpr Duration kLongestSurveyInterval = 4s;
/// A slow primary with nothing to improve looks once a period, but after at most so many intervals.
constexpr std::int64_t kMostStepsAtRest = 5;
/// How long a copy that is being filled may be silent before another is tried.
constexpr int kLearnerPatiences = 3;
constexpr Duration kLongestWaitForClaims = 30ms;
constexpr std::uint32_t kMostFailedTrials = 12;
constexpr std::uint32_t kProofScans = 2;
constexpr int kMostProofPeriods = 8;
constexpr int kPeriodsOfRisk = 20;

}  // namespace

Recruiter::Recruiter(Copy& copy, Group& group, bool swapped, Instant now)
    : copy_(copy), group_(group), began_(now), survey_at_(now) {
  // The first moments belong to the outputs, and most partners are back before they end.
  if (!group.sealed()) survey_at_ += copy.context.timing.patience / 2;
  // With stock devices a death takes a claim and a fill from each controller that it strikes. The
  // claims are spread over a period, and the early fills would delay the late ones.
  if (!swapped && !group.sealed() && copy.context.devices != nullptr)
    survey_at_ += std::min(copy.context.timing.period * 3 / 2, kLongestWaitForClaims);
  // The third copy of the last epoch has little to catch up on.
  const SeatIndex fellow = std::exchange(copy.fellow, wire::kNoSeat);
  if (fellow != wire::kNoSeat && wanted() > 1 && !is_closed(fellow))
    copy.context.services.crowding.is_on(now) ? recruit(fellow, now) : greet(fellow, now);
  if (swapped && fellow != wire::kNoSeat && !copy.planner.shunned(fellow)) trusted_ = fellow;
}

bool Recruiter::is_closed(SeatIndex seat) const {
  return copy_.context.is_closed(seat);
}

bool Recruiter::is_out_of_reach(const Feed& feed) const {
  return feed.lacks_reach_since() != kNever && reach_.hears_couplers();
}

Planner::Others Recruiter::others() const {
  Planner::Others others;
  for (const Feed& feed : group_.feeds()) {
    const std::uint64_t seat = bit(feed.peer().seat);
    if (feed.paired()) others.standbys |= seat;
    if (feed.standing() == Standing::learner && feed.peer().life != 0) others.learners |= seat;
    if (feed.leaving()) others.leaving |= seat;
    if (feed.unfit()) others.unfit |= seat;
  }
  others.witnesses = lone_witness_among(copy_.roster().members());
  return others;
}

std::size_t Recruiter::wanted() const {
  // With no couplers and three seats, a second standby would have to go whenever a witness is late.
  if (copy_.roster().has_several_witnesses() && copy_.context.members.count() == 3) return 1;
  return copy_.context.wanted_standbys();
}

SeatIndex Recruiter::successor() const {
  const SeatIndex best = copy_.planner.best_primary(others());
  const Feed* feed = group_.find(best);
  if (feed == nullptr || !feed->paired()) return wire::kNoSeat;
  // Beside another standby, a late one causes no claim that would show it up.
  const bool is_proven = wanted() == 1 || copy_.planner.leaving() ||
                         feed->steady_scans() >= copy_.planner.trial_scans(false);
  return is_proven ? best : wire::kNoSeat;
}

bool Recruiter::has_come(Instant time, Instant now) {
  if (now < time) reconsider_at_ = std::min(reconsider_at_, time);
  return now >= time;
}

/// A standby that has to be waited for is not paired while a scan's outputs are held: they would
/// then wait for it too, and might have nobody else to send them.
bool Recruiter::outputs_have_left(Instant now) {
  return has_come(copy_.outputs_due() + copy_.context.timing.claim_retry, now);
}

void Recruiter::on_report(const wire::Report& report, Instant arrived) {
  copy_.planner.on_report(report);
  Feed* feed = group_.find(report.seat);
  if (!report.willing && feed != nullptr && feed->paired()) feed->note_leaving();
  if (group_.size() == 0 && copy_.planner.unwanted_for() > Duration() && report.fit &&
      copy_.storage.is_kin(report.disk) && report.stored.epoch <= copy_.epoch &&
      report.program == copy_.context.fingerprint && is_last_resort(copy_.context, report.seat))
    recruit(report.seat, arrived);
  // A better seat may be about to answer too.
  reconsider_at_ = std::min(reconsider_at_, arrived + copy_.context.timing.patience / 4);
}

void Recruiter::need_seal(Instant now) {
  if (group_.size() > 0 || group_.sealed()) return;
  if (has_come(began_ + copy_.context.timing.heirs_wait, now)) group_.seal(now);
}

void Recruiter::write_off_silent_heir() {
  const Instant now = copy_.context.now();
  const Feed* heir = group_.find(copy_.rivals.first().seat);
  const Instant heard_at = heir != nullptr ? std::max(began_, heir->heard_at()) : began_;
  if (now < heard_at + copy_.context.timing.abandonment) return;
  // A seal that no voter could grant would end in a claim that none can.
  const auto answers = [&](const Roster& roster) {
    return copy_.samples.voters_heard_at(copy_.held.cycle, roster) != 0;
  };
  if (answers(copy_.roster()) && answers(copy_.agreed)) group_.seal(now);
}

void Recruiter::narrow_to(SeatIndex seat, Instant now) {
  narrow_until_ = now + copy_.context.timing.period + copy_.context.timing.patience;
  if (group_.size() < Group::kMostStandbys || group_.dismissing()) return;
  group_.dismiss(group_.seat_at(group_.seat_at(0) == seat ? 1 : 0), now);
}

void Recruiter::reconsider(Instant now) {
  drop_unfit_learners(now);
  if (group_.size() == 0) {
    find_first_standby(now);
  } else if (!group_.dismissing() && has_come(narrow_until_, now)) {
    improve(now);
  }
}

void Recruiter::drop_unfit_learners(Instant now) {
  const Timing& timing = copy_.context.timing;
  // In a crowd its answer is most likely in a queue, and another copy would need a new fill.
  const Instant long_ago =
      now - timing.patience * kLearnerPatiences -
      (copy_.context.services.crowding.is_on(now) ? timing.period * 2 : Duration());
  std::uint64_t unfit = 0;
  for (const Feed& feed : group_.feeds()) {
    if (feed.is_starved()) copy_.planner.shun(feed.peer().seat);
    if (feed.standing() != Standing::learner) continue;
    // A host that drains may have been reported as empty already, and be about to be switched off.
    const bool is_needed = group_.size() == 0 && is_last_resort(copy_.context, feed.peer().seat);
    const bool leaving =
        (is_closed(feed.peer().seat) && !is_needed) || (feed.leaving() && group_.size() > 0);
    const bool is_silent = feed.silent_since() <= long_ago;
    // A lane that says nothing at all has more likely died.
    if (is_silent && feed.peer().life != 0 &&
        copy_.context.heard_from(feed.peer().seat) > feed.silent_since())
      copy_.context.note_late_answer(feed.peer().seat, feed.silent_since(), now);
    if (leaving || is_silent || feed.is_starved()) unfit |= bit(feed.peer().seat);
  }
  for (const SeatIndex seat : Bits(unfit)) {
    copy_.planner.forget(seat);
    if (seat == trusted_) trusted_ = wire::kNoSeat;
    group_.drop(seat);
  }
}

bool Recruiter::is_pressed() const {
  const Planner::Others known = others();
  return (copy_.context.spec.stop_on_standby_loss && group_.size() == 0) ||
         copy_.planner.leaving() || (known.leaving & known.standbys) != 0;
}

bool Recruiter::is_at_risk(Instant now) const {
  const Instant lately = now - copy_.context.timing.period * kPeriodsOfRisk;
  return group_.size() < wanted() && copy_.context.services.recovery.last_stall().ended > lately;
}

bool Recruiter::is_in_haste(Instant now) const {
  const bool is_bare = group_.size() == 0 && (wanted() > 1 || began_alone_);
  return is_pressed() || is_at_risk(now) ||
         (is_bare && !copy_.context.services.crowding.is_on(now));
}

schedule::Need Recruiter::need() const {
  return group_.size() == 0 && wanted() > 0 ? schedule::Need::first_standby : schedule::Need::other;
}

bool Recruiter::may_move(Instant now) {
  return is_in_haste(now) || copy_.take_turn(need(), now);
}

void Recruiter::recruit(SeatIndex seat, Instant now) {
  if (group_.find(seat) != nullptr) return;
  if (may_move(now)) return greet(seat, now);
  reconsider_at_ = std::min(reconsider_at_, copy_.context.services.crowding.next_turn(need()));
}

void Recruiter::greet(SeatIndex seat, Instant now) {
  if (group_.find(seat) != nullptr) return;
  for (const Feed& feed : group_.feeds()) {
    if (group_.has_room_to_recruit()) break;
    if (feed.standing() != Standing::learner || feed.peer().life != 0) continue;
    group_.drop(feed.peer().seat);
    break;
  }
  if (!group_.has_room_to_recruit()) return;
  group_.recruit(seat, now);
  Feed& learner = *group_.find(seat);
  learner.set_need(need());
  if (!is_in_haste(now)) learner.pace_fills();
}

/// The heir keeps its right until a learner is ready to take its place.
void Recruiter::find_first_standby(Instant now) {
  const SeatIndex heir = copy_.rivals.first().seat;
  // An heir that is about to lose its seat must not get the controller back.
  const bool heir_is_closed = heir != wire::kNoSeat && is_closed(heir);
  if (heir_is_closed) group_.seal(now);
  const Planner::Others known = others();
  const std::uint64_t best_seat = copy_.planner.best_standbys(known, 1);
  const SeatIndex best = best_seat != 0 ? *Bits(best_seat) : wire::kNoSeat;
  for (const Feed& feed : group_.feeds()) {
    if (!feed.level()) continue;
    const bool is_heir = feed.standing() == Standing::heir;
    if (is_heir && (heir_is_closed || heir_must_wait(best, feed, now))) continue;
    // Or an heir that was ruled out for being late would come back as a learner.
    const Feed* better = feed.peer().seat != best ? group_.find(best) : nullptr;
    if (!is_heir && better != nullptr && group_.may_pair(*better)) continue;
    // It would set the line going, though it could not take over.
    if (!is_heir && copy_.context.spec.stop_on_standby_loss && is_out_of_reach(feed)) continue;
    // With nothing released alone, no outputs are waiting.
    if (!copy_.context.spec.stop_on_standby_loss && !outputs_have_left(now)) return;
    if (!group_.may_pair(feed)) {
      if (heir_may_be_stalled(now)) continue;
      return group_.seal(now);
    }
    group_.pair(feed.peer().seat, now);
    reconsider_at_ = now;
    return;
  }
  if (best != wire::kNoSeat && known.learners == 0) recruit(best, now);
}

/// From a seal until the learner hears that it is paired, nobody could take over. A short stall,
/// which is far commoner than a death, must not open that window.
bool Recruiter::heir_may_be_stalled(Instant now) {
  const Feed* heir = group_.find(copy_.rivals.first().seat);
  return heir != nullptr && heir->heard_at() < began_ && group_.sealing_since() == kNever &&
         !copy_.context.spec.stop_on_standby_loss &&
         !has_come(began_ + copy_.context.timing.short_stall, now);
}

bool Recruiter::heir_must_wait(SeatIndex best, const Feed& heir, Instant now) const {
  // A primary that may not scan alone cannot wait: its heir would take it for dead.
  if (copy_.context.spec.stop_on_standby_loss) return false;
  const Planner& planner = copy_.planner;
  const Timing& timing = copy_.context.timing;
  // A copy that keeps being late is still better than none, so it gets its turn last.
  if (planner.distrusts(heir.peer().seat) &&
      (now < began_ + timing.patience || (best != wire::kNoSeat && !planner.shunned(best)))) {
    return true;
  }
  // An overloaded heir would be late again at once, and each claim adds to its load.
  return planner.late_again(heir.peer().seat) && heir.steady_scans() < kProofScans &&
         now < began_ + timing.period * kMostProofPeriods;
}

void Recruiter::improve(Instant now) {
  const Members& members = copy_.context.members;
  // No other seat could take the place of its last standby, whose host is to leave.
  if (members.change_live() && members.open() == bit(copy_.context.spec.seat) &&
      group_.size() == 1 && copy_.ledger().final == 0) {
    if (!group_.awaited() && outputs_have_left(now)) group_.dismiss(group_.seat_at(0), now);
    return;
  }
  const Planner::Others known = others();
  const std::uint64_t best =
      copy_.ledger().final != 0 ? known.standbys : copy_.planner.best_standbys(known, wanted());
  // A copy that is at hand fills a vacancy, and a better one can replace it later.
  const std::uint64_t at_hand = known.learners & ~known.witnesses & ~best;
  if (group_.size() < wanted() && at_hand != 0 && (best & known.learners) == 0 &&
      !copy_.planner.distrusts(*Bits(at_hand))) {
    return try_out(*Bits(at_hand), false, 0, now);
  }
  for (const SeatIndex seat : Bits(known.learners & ~best)) group_.drop(seat);
  const std::uint64_t surplus = known.standbys & ~best;
  const std::uint64_t missing = best & ~known.standbys;
  // A standby that keeps being late protects little, and its repeats crowd out a replacement.
  // A witness is a standby only until the next scan, unless the other goes first.
  const bool is_useless = surplus != 0 && (wanted() == 1 || (surplus & known.unfit) != 0 ||
                                           (known.standbys & known.witnesses) != 0);
  if (group_.size() == Group::kMostStandbys && surplus != 0 && (missing == 0 || is_useless)) {
    // A standby that leaves is kept until the seats have had time to offer a replacement.
    const Duration patience = copy_.context.timing.patience;
    const bool searched =
        is_useless || (searching_since_ != kNever && has_come(searching_since_ + patience, now));
    if (searched) make_room(surplus, now);
    return;
  }
  if (missing == 0) return;
  // One at a time: the one that is being filled already, or else the better.
  const std::uint64_t first = copy_.planner.best_standbys(known, 1);
  const std::uint64_t next = (missing & known.learners) != 0 ? missing & known.learners
                             : (missing & first) != 0        ? first
                                                             : missing;
  try_out(*Bits(next), copy_.planner.is_urgent(known), surplus, now);
}

void Recruiter::make_room(std::uint64_t surplus, Instant now) {
  const std::size_t going = has_bit(surplus, group_.seat_at(1)) ? 1 : 0;
  // A standby that gives up sends the frames that it holds at once, which would be too early.
  if (group_.standby(1 - going).vouches() && outputs_have_left(now)) {
    group_.dismiss(group_.seat_at(going), now);
  }
}

void Recruiter::try_out(SeatIndex seat, bool urgent, std::uint64_t surplus, Instant now) {
  const bool has_vacancy = group_.size() < wanted();
  Feed* learner = group_.find(seat);
  if (learner == nullptr) {
    // A host that is being emptied cannot wait for better times.
    if (has_vacancy || urgent || copy_.context.services.spare_effort.ample()) recruit(seat, now);
    return;
  }
  if (!learner->level()) return;
  if (is_out_of_reach(*learner)) return;
  const std::uint32_t trial = copy_.planner.trial_scans(urgent);
  if (!has_vacancy && learner->steady_scans() < trial) return;
  if (has_vacancy && seat != trusted_ && !is_at_risk(now) && copy_.planner.late_lately(seat) &&
      learner->prompt_answers() < trial) {
    // Another seat gets its turn.
    if (learner->failed_trials() >= kMostFailedTrials) copy_.planner.shun(seat);
    // Slow scans would keep the place vacant for seconds.
    const Instant again_at = learner->spoke_at() + copy_.context.timing.trial_interval;
    if (learner->silent_since() == kNever && has_come(again_at, now) &&
        (is_pressed() || copy_.context.may_ask(1, now)))
      learner->greet(now);
    return;
  }
  if (group_.size() == Group::kMostStandbys) {
    if (surplus != 0) make_room(surplus, now);
    return;
  }
  if (!group_.may_pair(*learner) || !(has_vacancy || outputs_have_left(now))) return;
  group_.pair(seat, now);
  trusted_ = wire::kNoSeat;
}

void Recruiter::ask_seats(const Planner::Others& known, Duration interval, Instant now) {
  Context& context = copy_.context;
  const bool needs_a_seat =
      group_.size() < wanted() || (known.standbys & (known.leaving | copy_.planner.cut_off())) != 0;
  const bool can_wait = context.serving() && (!needs_a_seat || known.learners != 0);
  if (can_wait && now < ask_at_) return;
  const std::uint64_t seats = copy_.planner.prospects(known);
  // Where there is nobody else to ask, the time that passes ends a stopping host's search.
  if (seats == 0 && context.other_seats() != 0) return;
  if (!is_pressed() && !context.may_ask(std::popcount(seats), now, need())) return;
  copy_.planner.survey(seats, copy_.ledger().edition, interval);
  const Duration rest = std::min(context.timing.period * kScansPerSurvey, kLongestSurveyInterval);
  if (rest > kSurveyInterval) ask_at_ = now + context.services.about(rest);
}

void Recruiter::survey(Instant now) {
  const Timing& timing = copy_.context.timing;
  reach_.review(now);
  const Exchange* const exchange = copy_.context.exchange;
  if (exchange != nullptr && exchange->is_starved()) copy_.planner.shun(copy_.context.spec.seat);
  copy_.planner.note_disk(copy_.context.spec.seat, copy_.context.services.has_failing_disk());
  const Planner::Others known = others();
  const bool content = copy_.planner.content(known, wanted());
  const schedule::Crowding& crowding = copy_.context.services.crowding;
  const bool has_vacancy = group_.size() < wanted();
  const bool takes_turns = has_vacancy && crowding.applies() && !is_in_haste(now);
  if (takes_turns && !has_searched_ && !copy_.take_turn(need(), now)) {
    survey_at_ = crowding.next_turn(need());
    return reconsider(now);
  }
  has_searched_ = has_vacancy;
  // Each survey voids the reports to the last, which may be waiting in a queue.
  const Duration soonest = takes_turns ? timing.slow_retry : timing.patience;
  const Duration interval = has_vacancy ? std::min(std::max(now - began_, soonest), kSurveyInterval)
                                        : copy_.context.services.about(kSurveyInterval);
  copy_.context.services.spare_effort.earn_until(now);
  searching_since_ = content ? kNever : std::min(searching_since_, now);
  if (content) {
    ask_at_ = Instant::min();
  } else {
    ask_seats(known, interval, now);
  }
  // A slow lane sleeps most of the time, and wakes once for all its primaries. Searches that last
  // share their datagrams.
  const bool is_shared = has_vacancy ? crowding.applies() && interval == kSurveyInterval
                                     : timing.period > kSurveyInterval;
  const Duration step =
      kSurveyInterval *
      (content ? std::clamp<std::int64_t>(timing.period / kSurveyInterval, 1, kMostStepsAtRest)
               : 1);
  const Duration lanes_phase(copy_.context.services.config.seed % step.count());
  survey_at_ = is_shared ? next_step(now, step, lanes_phase) : now + interval;
  reconsider(now);
}

void Recruiter::poll(Instant drained) {
  // A standby that is to leave must not go before a newcomer has been asked to take its place.
  const Members& members = copy_.context.members;
  if (std::exchange(open_seats_, members.open()) != members.open() && members.change_live()) {
    searching_since_ = kNever;
    survey_at_ = ask_at_ = Instant::min();
  }
  if (drained >= survey_at_) survey(drained);
  if (drained >= reconsider_at_) {
    reconsider_at_ = kNever;
    reconsider(drained);
  }
}

}  // namespace vplc::replica
