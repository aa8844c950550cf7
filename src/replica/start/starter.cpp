#include "replica/start/starter.hpp"

#include <utility>

#include "replica/calls/anchor.hpp"
#include "replica/calls/pressing.hpp"
#include "replica/calls/stop_order.hpp"
#include "replica/roles/pace.hpp"
#include "replica/start/evidence.hpp"
#include "replica/start/runs.hpp"
#include "st/lost_scans.hpp"
#include "wire/patch.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kGrace = 1s;
constexpr Duration kRestartGrace = 300ms;
constexpr Duration kRoundTime = 100ms;
constexpr Duration kLostPause = 500ms;
constexpr Duration kLongestPause = 1s;
/// For a seat that only waits to hear that another has started the controller.
constexpr Duration kLongestIdlePause = 4s;
constexpr Duration kRecordRetry = 20ms;
constexpr Duration kLongestRecordRetry = 400ms;
/// It gives a start up if too few seats answer for this long. Slow disks only delay it.
constexpr Duration kRecordSilence = 2s;
/// For so long a silent seat is taken to be slow, or booting.
constexpr Duration kPatience = 5s;
/// Unasked, it goes on without one seat after so long.
constexpr Duration kPatienceWithOne = 3s;
constexpr Duration kRestartMargin = 2s;
/// A primary's clock may gain on the calendar by one part in this many.
constexpr std::int64_t kLeastTicksPerGain = 32;
/// No description allows a shorter one.
constexpr Duration kShortestPeriod = 500us;
/// A running copy's disk is no further behind, unless an alarm says so.
constexpr Duration kOldestSave = 1s;

/// A retained button has the value of a force that the restart drops. If the patches that release
/// the buttons are for another program, the run begins stopped, and its start releases them.
void release_forced_buttons(Request& restart, const Edition& edition, ByteSpan state) {
  if (restart.edition == edition.id) {
    wire::apply_patches(restart.bytes, state.subspan(kLedgerBytes), [](Region) {});
  } else if (!restart.bytes.empty()) {
    restart.starts = false;
  }
}

Duration idle_pause(Duration waited) {
  return std::min(waited / 4, kLongestIdlePause);
}

Ledger ledger_of(const Restored& restored) {
  Ledger ledger;
  std::memcpy(&ledger, restored.state.data(), sizeof ledger);
  return ledger;
}

/// The most cycles by which a run of that length, and the resume that ends it, move the count on.
Cycle cycles_in(Duration length, Duration period) {
  length = std::max(length, Duration());
  return (length + length / kLeastTicksPerGain + kRestartMargin) / period + 1;
}

/// The stored state may have forgotten an earlier attempt at this restart.
bool lacks_anchor_of(const Request& request, Context& context) {
  if (!request.anchor) return false;
  const std::optional<Restored> found = context.services.platform.restore(context.spec.id);
  return found && !has_anchor(ledger_of(*found), *request.anchor);
}

/// Only this seat's own state can be read, and only that one is resumed here.
std::uint64_t stale_beside(const Census& census, SeatIndex newest, Context& context,
                           const Storage& storage) {
  // A primary of 0.7.0 leaves a slow controller's spares without a receipt for 20 scans.
  if (newest != context.spec.seat || !census[newest].stored || context.level() < Level::k0_8)
    return 0;
  const std::optional<Restored> found = context.services.platform.restore(context.spec.id);
  return stale_disks(census, newest, found ? ledger_of(*found).run_from : 0,
                     period_since_save(context), storage.start().speedup);
}

/// The highest cycle that the run of a stored state can have reached. The state's age cannot tell,
/// since a copy that thaws stores an old scan as new, while another copy has gone far beyond it.
Cycle reach_of_run(const Ledger& saved, Duration calendar, Duration period) {
  if (saved.run_began == Duration()) return 0;
  return saved.run_from + cycles_in(calendar - saved.run_began, period);
}

/// A count of the time since the first run that is far quicker than any run's cycles. A resume
/// takes it up, and so goes beyond earlier ones that every disk has forgotten.
Cycle cycle_by_date(Duration since_birth) {
  // Half of what JavaScript counts exactly, and 142 years.
  constexpr std::int64_t kMost = std::int64_t{1} << 52;
  return std::clamp<std::int64_t>(since_birth / 1us, 0, kMost);
}

/// About how many scans came after the stored one. A coupler that has stayed on knows. Otherwise
/// this errs on the high side. It is never 0, since a scan may have been under way.
Cycle scans_lost(Cycle stored, Cycle applied, Duration age, Duration period) {
  if (applied != 0 && applied + 1 >= stored) return std::max(applied, stored + 1) - stored;
  return std::max<Cycle>((age < Duration() ? kOldestSave : std::min(age, kOldestSave)) / period, 1);
}

}  // namespace

Starter::Starter(Context& context, Storage& storage)
    : context_(context), storage_(storage), next_at_(context.now()), census_(context) {
  begin_afresh(next_at_, kGrace);
  life_seen_at_ = next_at_;
}

bool Starter::is_majority(std::uint64_t seats) const {
  return context_.members.are_majority(seats);
}

bool Starter::heard_all_couplers() const {
  return (context_.editions.newest().posts & ~answered_) == 0;
}

bool Starter::heard_everyone() const {
  return census_.reported() == context_.all_seats() && census_.unheard() == 0 &&
         heard_all_couplers();
}

std::uint8_t Starter::awaited() const {
  return active() && context_.now() - since_ >= kPatience ? awaited_ : 0;
}

bool Starter::finds_run_cut_short() const {
  const Checkpoint& own = storage_.offered();
  return active() && own.scan && !own.final && clean_end_ < own.scan;
}

/// Hosts that are too busy to answer must not be asked all the more.
Duration Starter::backoff(Instant now) const {
  return std::clamp((now - since_) / 4, kRoundTime, kLongestPause);
}

void Starter::begin_afresh(Instant now, Duration grace) {
  ticket_ = context_.services.draw();
  census_.clear();
  sound_disks_.reset();
  answered_ = 0;
  since_ = now;
  grace_until_ = now + grace;
}

void Starter::give_up_removed_members() {
  const Members& members = context_.members;
  if (!members.are_known() || is_majority(members.present()) ||
      storage_.revision() >= context_.editions.newest().provenance.reseated_in ||
      context_.services.platform.is_behind(context_.spec.id))
    return;
  Members counted;
  counted.arrange(context_.spec, {});
  wire::Membership next = context_.membership();
  // Any that a primary has made known since still come after it.
  ++next.since.cycle;
  next.members = counted.list();
  storage_.take_up(next);
}

void Starter::restart(Request& request) {
  if (request_ != nullptr || recording()) return request.finish(Outcome::busy);
  request_ = &request;
  if (request.force) give_up_removed_members();
  const Instant now = context_.now();
  begin_afresh(now, kRestartGrace);
  survey(now);
}

void Starter::rest() {
  pause(kNever, Outcome::running);
  phase_ = Phase::resting;
  lost_ = says_lost_ = false;
  seen_run_ = true;
  rebooted_ = 0;
  unattended_.rest();
  awaited_ = 0;
  rival_heard_at_ = Instant::min();
}

void Starter::wake() {
  if (active()) return;
  phase_ = Phase::pausing;
  next_at_ = context_.now();
  begin_afresh(next_at_, kRestartGrace);
}

void Starter::count_anew() {
  if (!active()) return;
  const Instant now = context_.now();
  if (recording() && !lost_) storage_.abandon(start_);
  begin_afresh(now, std::max(kRestartGrace, grace_until_ - now));
  survey(now);
}

void Starter::answer(Outcome outcome) {
  const bool goes_on = outcome == Outcome::done || outcome == Outcome::newer_elsewhere;
  if (std::exchange(has_acted_, false) && !goes_on) outcome = Outcome::timed_out;
  if (request_ != nullptr) std::exchange(request_, nullptr)->finish(outcome);
}

void Starter::pause(Instant until, Outcome outcome) {
  if (recording()) {
    // A resume hides the start of the lost run, so it must never be passed over.
    if (!lost_) storage_.abandon(start_);
    ticket_ = context_.services.draw();
  }
  answer(outcome);
  census_.clear();
  sound_disks_.reset();
  answered_ = 0;
  phase_ = Phase::pausing;
  next_at_ = until;
  held_until_ = Instant::min();
}

void Starter::survey(Instant now) {
  phase_ = Phase::surveying;
  next_at_ = now + kRoundTime;
  // With `known_start`, a copy of an earlier run ends before it can report that it is live.
  const wire::Survey survey{.seat = context_.spec.seat,
                            .ticket = ticket_,
                            .known_start = storage_.latest_run(),
                            .descent = {.birth = storage_.birth(), .pedigree = storage_.pedigree()},
                            .found_lost = lost_};
  for (const SeatIndex seat : Bits(context_.laid_out_seats())) context_.to_seat(seat, survey);
  context_.probe(context_.segment_posts() & ~answered_, 0);
}

void Starter::on_survey(const wire::Survey& survey) {
  if (!active() || survey.seat == context_.spec.seat) return;
  const Instant now = context_.now();
  if (survey.start != Epoch::none && !survey.tests_disk()) rival_heard_at_ = now;
  if (has_bit(missed_, survey.seat)) life_seen_at_ = now;
  // A host has come up, or the asker has a copy.
  if (phase_ == Phase::pausing &&
      (has_bit(missed_ | unheard_, survey.seat) || survey.edition.value != 0)) {
    missed_ &= ~bit(survey.seat);
    held_until_ = Instant::min();
    next_at_ = std::min(next_at_, now + kRecordRetry);
  }
}

void Starter::on_report(const wire::Report& report) {
  if (report.ticket != ticket_ || !active()) return;
  if (recording()) return on_recording(report);
  // One that comes after its round counts in the next. Seats check again when they record a start.
  census_.add(report);
  if (sound_disks_ && report.start_saved) *sound_disks_ |= bit(report.seat);
  if (has_bit(missed_, report.seat)) life_seen_at_ = context_.now();
  highest_ = std::max({highest_, report.started, report.abandoned, report.stored_epoch});
  const bool runs = report.live && !report.disk.recording;
  if (runs || (phase_ == Phase::surveying && heard_everyone())) next_at_ = Instant::min();
}

void Starter::on_outsider(const wire::Report& report) {
  // One with a live copy is a member of some run that this seat knows nothing of.
  if (report.ticket != ticket_ || !active() || recording() ||
      (report.live && !report.disk.recording))
    return;
  const bool was_unheard = has_bit(census_.unheard(), report.seat);
  census_.add_outsider(report.seat);
  if (was_unheard && phase_ == Phase::surveying && heard_everyone()) next_at_ = Instant::min();
}

void Starter::on_recording(const wire::Report& report) {
  // A seat that began a start of its own at the same moment agrees to no other.
  if (report.disk_fails || (report.start_saved && report.started > report.abandoned))
    marked_ |= bit(report.seat);
  if (phase_ != Phase::recording || report.started != start_ || report.disk.birth != birth_) return;
  const bool was_shown =
      has_bit(census_.reported(), report.seat) && report.stored == census_[report.seat].stored;
  if (report.stored > census_[context_.spec.seat].stored && !was_shown) {
    // A copy went on after the survey, and may have confirmed a write.
    return count_anew();
  }
  agreed_ |= bit(report.seat);
  agreed_lately_ |= bit(report.seat);
  if (report.start_saved) recorded_ |= bit(report.seat);
  if (is_enough(recorded_, agreed_)) next_at_ = Instant::min();
}

void Starter::on_vote(const wire::Vote& vote) {
  if (!recording() || vote.ticket != ticket_) return;
  if (phase_ == Phase::recording) {
    has_told_a_coupler_ = true;
    if (is_enough(recorded_, agreed_)) next_at_ = Instant::min();
    return;
  }
  answered_ &= ~bit(vote.post);
  if (answered_ == 0) next_at_ = Instant::min();
}

void Starter::on_answer(const wire::Answer& answer) {
  if (!active() || recording() || answer.post >= wire::kFirstWitness) return;
  answered_ |= bit(answer.post);
  rebooted_ = (rebooted_ & ~bit(answer.post)) | (answer.applied == 0 ? bit(answer.post) : 0);
  highest_ = std::max(highest_, answer.promised);
  if (answer.applied > last_applied_) life_seen_at_ = context_.now();
  last_applied_ = std::max(last_applied_, answer.applied);
  if (phase_ == Phase::surveying && heard_everyone()) next_at_ = Instant::min();
}

std::uint64_t Starter::needed_seats() const {
  if (!lost_) return rests_on_everyone_ ? hosted_seats(context_) : 0;
  return missed_ == 0 || spares_a_seat() ? hosted_seats(context_) & ~missed_ : 0;
}

bool Starter::is_enough(std::uint64_t recorded, std::uint64_t agreed) const {
  // A resume's kind vouches that a majority has it without the silent seats, even if they wake.
  if (lost_) recorded &= ~missed_;
  // Any one disk that survives must show that the controller has run. See spec/founding.
  const bool is_first = !lost_ && !census_[context_.spec.seat].stored;
  if (is_first && (hosted_seats(context_) & ~recorded & ~marked_) != 0) return false;
  return is_majority(recorded) && (needed_seats() & ~agreed) == 0 &&
         (could_hide_start() & ~recorded) == 0;
}

bool Starter::may_start_on_couplers_word() const {
  return context_.level() >= Level::k0_8 && std::popcount(hosted_seats(context_)) == 3 &&
         context_.editions.newest().posts != 0 && rebooted_ == 0 && !trusts_disks(context_);
}

std::uint64_t Starter::could_hide_start() const {
  if (lost_ || has_told_a_coupler_ || !may_start_on_couplers_word()) return 0;
  return census_[context_.spec.seat].stored ? hosted_seats(context_) : 0;
}

bool Starter::gives_way(Instant now) {
  // A learner stays live for some periods after its run has ended, and will start nothing.
  const Checkpoint& own = storage_.offered();
  const std::uint64_t running = census_.where([&](const wire::Report& each) {
    const bool is_left_over = own.final && storage_.is_kin(each.disk) &&
                              std::max(each.started, each.stored.epoch) <= own.epoch;
    return each.live && !each.disk.recording && !is_left_over;
  });
  if (running != 0) {
    // A host that comes back with an old disk must not forget that a run began.
    const auto is_kin = [&](const wire::Report& each) { return storage_.is_kin(each.disk); };
    storage_.note_start(census_.latest_start(running & census_.where(is_kin)));
    rest();
    return true;
  }
  if (census_.where([](const wire::Report& each) { return each.live; }) == 0) return false;
  rival_heard_at_ = now;
  lost_ = says_lost_ = false;
  awaited_ = 0;
  pause(now + std::max(backoff(now), idle_pause(now - since_)), Outcome::busy);
  return true;
}

void Starter::judge(SeatIndex newest, Instant now) {
  Census::Verdict verdict = census_.judge(newest);
  verdict.unproven = verdict.unproven || unheard_ != 0;
  const bool refuted = verdict.refuted || last_applied_ > census_[newest].stored.cycle;
  const bool was_lost = lost_;
  lost_ = refuted || verdict.unproven || verdict.starters != 0;
  rests_on_everyone_ = verdict.rests_on_everyone;
  judge_absence(newest, !refuted && verdict.starters == 0);
  finds_no_run_ = !census_[newest].stored && !follows_a_lost_run();
  clean_end_ = census_[newest].stored_final ? census_[newest].stored : ScanId();
  awaited_ = refuted ? 0 : verdict.unproven ? census_.silent() : verdict.starters;
  awaited_ |= unheard_;
  const Instant long_ago = now - kPatience;
  const bool is_early = !was_lost || rival_heard_at_ > long_ago ||
                        (census_.silent() != 0 && life_seen_at_ > long_ago);
  const bool waits_for_hosts = awaited_ != 0 && !refuted && verdict.starters == 0;
  says_lost_ = lost_ && (says_lost_ || seen_run_ || !(is_early || waits_for_hosts));
}

void Starter::judge_absence(SeatIndex newest, bool seems_clean) {
  absence_ = {};
  // A run of release 0.7.0 did not wait for a third disk.
  if (!lost_ || unheard_ != 0 ||
      !nothing_is_seen_missing(census_, newest, last_applied_, context_) ||
      (newest == context_.spec.seat && storage_.stored_level() < Level::k0_8))
    return;
  const wire::Report& last = census_[newest];
  const bool couplers_vouch =
      may_start_on_couplers_word() && heard_all_couplers() && highest_ <= last.stored_epoch;
  const bool disks_vouch =
      trusts_disks(context_) && census_.whole(last.disk.birth) == census_.reported();
  absence_.is_vouched_for = seems_clean && (couplers_vouch || disks_vouch);
  absence_.can_be_spared = absence_.is_vouched_for || disks_would_show_a_write(context_);
  absence_.follows_clean_end = seems_clean && absence_.can_be_spared;
}

bool Starter::has_consent(SeatIndex newest) const {
  // A state with a higher number than the plant's is of another line, which tells nothing.
  const std::uint64_t ran = census_[newest].disk.revision;
  const std::uint64_t since = context_.spec.past.restarts_since;
  return restarts_unasked(context_) && ran >= since &&
         (since == 0 || ran <= context_.editions.newest().provenance.revision);
}

bool Starter::rules_out_lone_run(SeatIndex newest) const {
  const bool couplers_stayed_on =
      context_.editions.newest().posts != 0 && heard_all_couplers() && rebooted_ == 0;
  return absence_.is_vouched_for ||
         (has_consent(newest) &&
          (couplers_stayed_on || absence_.follows_clean_end || trusts_disks(context_)));
}

bool Starter::spares_a_seat() const {
  return absence_.can_be_spared && request_ != nullptr && !request_->force;
}

bool Starter::resumes_unasked(Instant now) const {
  const SeatIndex own = context_.spec.seat;
  // Only an operator gives up all retained values.
  if (!census_[own].stored || !(has_consent(own) || absence_.is_vouched_for)) return false;
  if (unheard_ != 0) return false;
  if (missed_ == 0) return true;
  // The silent seat may have outlived the others, and have later values and a stop.
  if (!absence_.can_be_spared || !rules_out_lone_run(own) ||
      now < std::max(since_, life_seen_at_) + kPatienceWithOne)
    return false;
  // If the hosts went one after another, the silent one may have run on for any time.
  return absence_.follows_clean_end ||
         context_.members.meet_every_majority(census_.reported() &
                                              ~stale_beside(census_, own, context_, storage_));
}

StopDoubt Starter::doubt_of(SeatIndex newest) const {
  const bool trusts_last_disk = rules_out_lone_run(newest);
  if ((census_.bad_disks(newest) | unheard_) != 0 ||
      (missed_ != 0 && !(trusts_last_disk && spares_a_seat())))
    return StopDoubt::missing_disk;
  if (!trusts_last_disk &&
      (census_.ran_on_one_disk(newest) || stale_beside(census_, newest, context_, storage_) != 0))
    return StopDoubt::one_disk;
  return couplers_are_ahead(census_, newest, last_applied_, context_) ? StopDoubt::old_state
                                                                      : StopDoubt::none;
}

std::optional<Outcome> Starter::refusal(SeatIndex newest) {
  Request& request = *request_;
  request.seat = newest;
  request.bad_disks = lost_ ? census_.bad_disks(newest) : 0;
  request.silent_seats = lost_ ? missed_ | unheard_ : 0;
  request.doubt = lost_ ? doubt_of(newest) : StopDoubt::none;
  request.displaced_seats = census_.disputing(newest);
  if (!request.force) request.displaced_seats |= census_.rivals_of(newest);
  request.silent_posts = context_.editions.newest().posts & ~answered_ & ~request.off_posts;
  if (census_.leaves_old_majority(newest)) return Outcome::too_few_hosts;
  if (census_.follows_move(newest) && !request.former_hosts_let_go) return Outcome::former_hosts;
  if (lost_ && !request.force) {
    if (request.silent_seats != 0 && !spares_a_seat()) return Outcome::state_on_silent_host;
    if (request.displaced_seats == 0 && census_.may_have_lost_writes(newest)) {
      if (request.bad_disks == 0) request.bad_disks = bit(newest);
      return Outcome::state_on_lost_disks;
    }
  }
  if (request.displaced_seats != 0) return Outcome::two_births;
  if (request.silent_seats != 0 && request.silent_posts != 0) return Outcome::silent_couplers;
  return std::nullopt;
}

bool Starter::is_repeat() const {
  if (request_ == nullptr || request_->id == 0 || !census_[context_.spec.seat].stored) return false;
  const std::optional<Restored> found = context_.services.platform.restore(context_.spec.id);
  return found && find_write(ledger_of(*found), request_->id) != nullptr;
}

bool Starter::is_on_duty() const {
  if (context_.serving()) return true;
  // If no seat that serves has as new a state, it starts here, and then hands on.
  const Presence presence = context_.services.presence;
  return (presence == Presence::serving || presence == Presence::draining) &&
         (lost_ || !context_.closed() || context_.members.change_live()) &&
         census_[context_.spec.seat].stored;
}

void Starter::conclude(Instant now) {
  const SeatIndex own = context_.spec.seat;
  if (gives_way(now)) return;
  if (!heard_everyone() && now < grace_until_) return survey(now);
  missed_ = census_.silent();
  unheard_ = census_.unheard();
  if (request_ != nullptr) request_->silent_seats = missed_;
  if (!is_majority(census_.reported()) || has_bit(missed_, own)) {
    says_lost_ = says_lost_ || seen_run_;
    awaited_ = missed_;
    // A copy that survived has had no chance to claim while the hosts were cut off.
    unattended_.rest();
    return pause(now + backoff(now), Outcome::too_few_hosts);
  }
  // Among equals: the one asked to restart, else the first that would start by itself.
  const SeatIndex newest = census_.newest(
      request_ != nullptr ? bit(own)
                          : census_.where([](const wire::Report& each) { return each.starting; }));
  const bool was_lost = lost_;
  judge(newest, now);
  // Reports are of different moments, so one survey can catch a start halfway.
  if (lost_ && !was_lost && request_ == nullptr) return pause(now, Outcome::busy);
  // A late report may have taken away the grounds for its own request.
  if (lost_ && unattended_.made(request_) && !resumes_unasked(now))
    return pause(now, Outcome::busy);
  if (lost_ && request_ == nullptr && newest == own && is_on_duty()) {
    if (resumes_unasked(now)) {
      request_ = unattended_.ask(census_, heard_all_couplers(), now);
    } else {
      unattended_.rest();
    }
  }
  if (const std::optional<Outcome> refused = request_ != nullptr ? refusal(newest) : std::nullopt) {
    return pause(now + kLostPause, *refused);
  }
  if (newest != own) {
    const bool is_idle = !lost_ && census_[newest].starting;
    return pause(now + std::max(backoff(now), is_idle  ? idle_pause(now - since_)
                                              : lost() ? kLostPause
                                                       : 0ms),
                 Outcome::newer_elsewhere);
  }
  // The silent seat may only be cut off from the others, and its run go on at the couplers.
  if (spares_a_seat() && now < life_seen_at_ + context_.timing.abandonment) {
    if (now + kRoundTime >= std::min(request_->enter_by, request_->deadline))
      return pause(now + kRoundTime, Outcome::state_on_silent_host);
    answered_ = 0;
    return survey(now);
  }
  if (context_.services.platform.is_behind(context_.spec.id)) {
    return pause(now + backoff(now), Outcome::behind);
  }
  const StartLeave leave = context_.services.platform.leave_to_start(context_.spec.id);
  if (leave == StartLeave::not_yet) {
    pause(now + kRecordRetry, Outcome::busy);
    held_until_ = now + kLongestIdlePause;
    return;
  }
  if (leave == StartLeave::needs_consent) return pause(now + kLostPause, Outcome::needs_consent);
  if (sound_disks_ && doubts_disks()) return test_disks(now);
  if (request_ != nullptr && now > request_->enter_by) return pause(now, Outcome::expired);
  if (is_repeat()) {
    request_->repeated = true;
    return pause(now + kLostPause, Outcome::done);
  }
  if (request_ != nullptr && census_[own].stored && lacks_anchor_of(*request_, context_)) {
    return pause(now + kLostPause, Outcome::forgotten);
  }
  if (doubts_disks()) return test_disks(now);
  if (request_ != nullptr || (!lost_ && is_on_duty())) return begin_recording(now);
  pause(now + std::max(backoff(now), lost() ? kLostPause : 0ms), Outcome::busy);
}

bool Starter::doubts_disks() const {
  return request_ != nullptr && lost_ && missed_ != 0 && !is_majority(sound_disks_.value_or(0));
}

void Starter::test_disks(Instant now) {
  if (now >= std::min(request_->enter_by, request_->deadline)) {
    return pause(now, Outcome::too_few_disks);
  }
  if (!sound_disks_) {
    sound_disks_ = 0;
    ticket_ = context_.services.draw();
  }
  next_at_ = now + kRecordRetry;
  for (const SeatIndex seat : Bits(census_.reported() & ~*sound_disks_)) {
    const wire::Report& known = census_[seat];
    context_.to_seat(seat, wire::Survey{.seat = context_.spec.seat,
                                        .ticket = ticket_,
                                        .start = known.started,
                                        .known_start = known.started,
                                        .descent = {known.disk.birth}});
  }
}

bool Starter::follows_a_lost_run() const {
  return lost_ && census_.latest_start(census_.reported()) != Epoch::none;
}

/// With no state left, the birth still dates the first run, and the epoch counts the resumes since.
/// Its period may have been any, and so may the release that resumed it.
Cycle Starter::reach_since_birth(Duration calendar) const {
  const std::uint64_t resumes = wire::number(start_) / kRunEpochs;
  return context_.spec.first_cycle + cycle_by_date(calendar - Duration(birth_)) +
         resumes * (kResumeCycles + cycles_in({}, kShortestPeriod) + 1);
}

wire::Birth Starter::choose_birth() const {
  const wire::Report& own = census_[context_.spec.seat];
  if (own.stored) return own.disk.birth;
  const wire::Birth latest = census_.latest_birth();
  // It must be able to supersede a copy on a silent host. A new birth keeps the old one's date.
  if (follows_a_lost_run()) return missed_ != 0 ? latest : latest + 1;
  // It tries a first run again.
  if (!lost_ && latest != 0) return latest;
  const Duration calendar = std::max(context_.services.platform.calendar(), Duration());
  return std::max<wire::Birth>(latest + 1, calendar.count());
}

void Starter::begin_recording(Instant now) {
  birth_ = choose_birth();
  // Only a state shows that a resume ran. The number of one that failed may be given out again.
  pedigree_ = {};
  for (const SeatIndex seat : Bits(census_.born(birth_)))
    pedigree_.join(census_[seat].disk.stored_pedigree);
  if (lost_) {
    const Epoch left_in{context_.editions.newest().provenance.left_in_epoch};
    highest_ = add_resume(pedigree_, std::max(highest_, left_in), missed_);
  }
  highest_ = start_ = wire::epoch_above(highest_, context_.spec.seat);
  has_fenced_ = has_told_a_coupler_ = false;
  has_acted_ = spares_a_seat() || (request_ != nullptr && request_->force);
  seek_agreement(now);
}

void Starter::seek_agreement(Instant now) {
  phase_ = Phase::recording;
  ticket_ = context_.services.draw();
  agreed_ = agreed_lately_ = recorded_ = marked_ = awaited_ = 0;
  recording_since_ = now;
  give_up_at_ = now + kRecordSilence;
  next_at_ = now + kRecordRetry;
  ask_to_record();
}

void Starter::ask_to_record() {
  for (const SeatIndex seat : Bits(context_.all_seats() & ~recorded_)) {
    const bool reported = has_bit(census_.reported(), seat);
    // No start that the survey did not show may be hidden by one that can be abandoned.
    const Epoch known = reported ? census_[seat].started
                        : lost_  ? census_.latest_start(census_.born(birth_))
                                 : census_[context_.spec.seat].stored_epoch;
    const bool displaces = lost_ && reported && census_[seat].disk.birth != birth_;
    context_.to_seat(
        seat, wire::Survey{
                  context_.spec.seat, ticket_, start_, known, {}, {birth_, displaces, pedigree_}});
  }
}

std::optional<Launch> Starter::go_on_recording(Instant now) {
  if (is_enough(recorded_ | agreed_lately_, agreed_)) {
    give_up_at_ = now + kRecordSilence;
    agreed_lately_ = 0;
  }
  const bool is_superseded =
      storage_.birth() == birth_ && supersedes(storage_.latest_run(), start_);
  if (now >= give_up_at_ || is_superseded || (request_ != nullptr && now >= request_->deadline) ||
      is_stopping(context_.services.presence)) {
    pause(now + Duration(context_.services.random.below(kLostPause.count())), Outcome::timed_out);
    return std::nullopt;
  }
  next_at_ = now + kRecordRetry;
  if (is_enough(recorded_, agreed_)) return lost_ && !has_fenced_ ? fence(now) : launch();
  next_at_ = now + std::clamp((now - recording_since_) / 2, kRecordRetry, kLongestRecordRetry);
  ask_to_record();
  if (is_majority(recorded_) && could_hide_start() != 0) {
    context_.to_posts(
        context_.editions.newest().posts,
        wire::Claim{
            wire::Step::promise, start_, start_, {}, wire::kNoSeat, ticket_, context_.address()});
  }
  return std::nullopt;
}

/// If every seat has given up its copy, this only spares the couplers the wait for the first frame.
/// Otherwise it ends the old run. A seat may forget its agreement meanwhile, and take an unfenced
/// coupler's word that nothing was resumed, so the seats are asked again afterwards.
std::optional<Launch> Starter::fence(Instant now) {
  if (phase_ == Phase::recording) {
    phase_ = Phase::fencing;
    fenced_by_ = now + (missed_ == 0 ? kRoundTime : kRecordSilence);
  }
  context_.to_posts(
      context_.segment_posts(),
      wire::Claim{
          wire::Step::commit, start_, start_, {}, wire::kNoSeat, ticket_, context_.address()});
  if (answered_ != 0 && now < fenced_by_) return std::nullopt;
  if (missed_ == 0) return launch();
  has_fenced_ = answered_ == 0;
  has_fenced_ ? seek_agreement(now) : pause(now + kLostPause, Outcome::timed_out);
  return std::nullopt;
}

void Starter::obey_holds(Ledger& ledger) const {
  const auto obey = [&](const wire::Holds& holds) {
    // Another controller may have had its devices meanwhile.
    if (!ledger.has_obeyed(holds.by_revision)) ledger.device_permit = 0;
    for (const Hold hold : {holds.by_revision, holds.by_operator}) {
      if (!ledger.has_obeyed(hold)) ledger.stopped |= kStoppedByOperator;
      ledger.obeyed = ledger.obeyed.with(hold);
    }
  };
  for (const SeatIndex seat : Bits(census_.reported())) obey(census_[seat].disk.holds);
  // It may have got one since the survey.
  obey(storage_.holds());
}

std::optional<Launch> Starter::launch() {
  const Spec& spec = context_.spec;
  const ScanId stored = census_[spec.seat].stored;
  const Edition& edition = context_.editions.newest();
  const Duration calendar = context_.services.platform.calendar();
  const bool has_lost_scans = lost_ && !(spares_a_seat() && absence_.follows_clean_end);
  const bool is_unattended = has_lost_scans && unattended_.made(request_);
  Restored restored;
  Ledger ledger;
  Cycle reach = 0;
  if (stored) {
    std::optional<Restored> found = context_.services.platform.restore(spec.id);
    if (!found) return std::nullopt;
    restored = std::move(*found);
    const Ledger saved = ledger_of(restored);
    reach = reach_of_run(saved, calendar, spec.period);
    ledger = {.time = saved.time,
              .write_count = saved.write_count,
              // A site names a place in one program.
              .fault_site = saved.edition == edition.id ? saved.fault_site : UINT32_MAX,
              .fault_kind = saved.fault_kind,
              .stopped = with_flag(saved.stopped, kStoppedForLinks, false),
              .writes = saved.writes,
              .revision = saved.revision,
              // The program has yet to hear of these.
              .lost_scans = saved.unrun != 0 ? saved.lost_scans : 0};
    ledger.obeyed = saved.obeyed;
    ledger.given_up = saved.given_up;
    restore_presses(saved, edition.id, ledger);
    if (!has_lost_scans) ledger.device_permit = saved.device_permit;
    // The forces are gone, and one may have held a motor off.
    if (request_ != nullptr) {
      request_->lost_forces = saved.force_count;
      if (saved.force_count != 0) release_forced_buttons(*request_, edition, restored.state);
    } else if (saved.force_count != 0) {
      ledger.stopped |= kStoppedByOperator;
    }
  } else {
    if (follows_a_lost_run() || census_.follows_move(spec.seat))
      reach = reach_since_birth(calendar);
    restored.state.resize(kLedgerBytes);
    restored.state.insert(restored.state.end(), edition.initial_image->begin(),
                          edition.initial_image->end());
  }
  ledger.edition = edition.id;
  ledger.former_period_us =
      former_period_at_start(context_, stored ? ledger_of(restored) : Ledger(), !lost_);
  obey_holds(ledger);
  ledger.move = spec.past.move;
  if (context_.members.are_known())
    Ledger::put_members(ledger, context_.members.list(), [](auto& to, auto value) { to = value; });
  if (request_ != nullptr && request_->begins_stopped()) ledger.stopped |= kStoppedByOperator;
  // It may go down, since revisions are numbered afresh once they have been deleted.
  ledger.revision = static_cast<std::uint32_t>(edition.provenance.revision);
  ledger.level = context_.level();
  ledger.birth = birth_;
  ledger.pedigree = pedigree_;
  if (request_ != nullptr && request_->id != 0) {
    ledger.writes[++ledger.write_count % ledger.writes.size()] = request_->id;
    ledger.resumed_by = request_->id;
  }
  Cycle cycle = stored ? stored.cycle : spec.first_cycle - 1;
  if (lost_) {
    const std::int64_t periods =
        (std::max(restored.age, Duration()) + kRestartMargin) / spec.period + 1;
    cycle = std::max(cycle + periods, reach);
    const std::uint64_t resumes = stored ? resumes_between(stored.epoch, start_) : 0;
    // A coupler's count says nothing of lost scans if it has been through another resume.
    const Cycle applied = resumes == 1 || last_applied_ <= cycle ? last_applied_ : 0;
    const Cycle dated = spec.first_cycle + cycle_by_date(calendar - Duration(birth_));
    const bool trusts_date = resumes == 1 && restored.age >= Duration() && dated > cycle;
    cycle = std::max(cycle, dated) + (trusts_date ? 0 : resumes * kResumeCycles);
    cycle = std::max(cycle, last_applied_ + 1);
    if (spares_a_seat()) {
      ledger.given_up.add(last_cycle_beside(census_[spec.seat], context_), cycle);
    } else if (request_ != nullptr && request_->doubt == StopDoubt::missing_disk) {
      ledger.given_up.add(stored.cycle, cycle);
    }
    if (stored && has_lost_scans)
      ledger.lost_scans += scans_lost(stored.cycle, applied, restored.age, spec.period);
  }
  ledger.lost_scans = std::min<std::uint64_t>(ledger.lost_scans, UINT32_MAX);
  std::memcpy(&restored.state[kLedgerBytes + st::kLostScans.offset], &ledger.lost_scans,
              st::kLostScans.size);
  ledger.stop_mark = stop_mark_from(calendar.count() ^ static_cast<std::uint64_t>(start_));
  ledger.run_began = calendar;
  ledger.run_from = cycle;
  ledger.unrun = 1;
  std::memcpy(restored.state.data(), &ledger, sizeof ledger);
  if (request_ != nullptr) {
    request_->scan = stored;
    request_->last_applied = last_applied_;
    request_->age = restored.age;
    request_->displaced_seats = ~census_.born(birth_) & census_.where([](const wire::Report& each) {
      return static_cast<bool>(each.stored);
    });
  }
  const bool is_resume = lost_;
  answer(Outcome::done);
  phase_ = Phase::resting;
  rest();
  return Launch{{start_, cycle}, std::move(restored.state), stored, is_resume, is_unattended};
}

std::optional<Launch> Starter::poll(Instant drained) try {
  if (drained < next_at_) return std::nullopt;
  const Instant now = context_.now();
  if (recording()) return go_on_recording(now);
  if (phase_ == Phase::surveying) {
    conclude(now);
  } else if (now < held_until_ &&
             context_.services.platform.leave_to_start(context_.spec.id) == StartLeave::not_yet) {
    next_at_ = now + std::max(backoff(now) / 4, kRecordRetry);
  } else if (!gives_way(now)) {
    survey(now);
  }
  return std::nullopt;
} catch (const std::bad_alloc&) {
  // A step reads the stored state before it changes anything, so it can be taken again.
  next_at_ = context_.now() + kWaitForMemory;
  return std::nullopt;
}

}  // namespace vplc::replica
