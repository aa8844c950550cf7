#include "replica/roles/starter.hpp"

#include <utility>

#include "replica/state/runs.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kGrace = 1s;
constexpr Duration kRestartGrace = 300ms;
constexpr Duration kRoundTime = 100ms;
constexpr Duration kLostPause = 500ms;
constexpr Duration kRecordRetry = 20ms;
constexpr Duration kRecordTimeout = 2s;
constexpr Duration kRestartMargin = 2s;
/// An owner's clock may gain on the calendar by one part in this many.
constexpr std::int64_t kLeastTicksPerGain = 32;

auto recency(const wire::Report& report) {
  return std::tuple(report.stored, report.stored_final, report.stored_epoch);
}

/// The highest cycle that the run of a stored state can have reached. The state's age cannot tell,
/// since a copy that thaws stores an old scan as new, while another copy has gone far beyond it.
Cycle reach_of_run(const Ledger& saved, Duration calendar, Duration period) {
  if (saved.run_began == Duration()) return 0;
  const Duration length = std::max(calendar - saved.run_began, Duration());
  return saved.run_from + (length + length / kLeastTicksPerGain + kRestartMargin) / period + 1;
}

}  // namespace

Starter::Starter(Context& context, Storage& storage)
    : context_(context),
      storage_(storage),
      grace_until_(context.now() + kGrace),
      next_at_(context.now()) {}

bool Starter::is_majority(std::uint64_t seats) const {
  return 2 * static_cast<std::size_t>(std::popcount(seats)) > context_.spec.seats.size();
}

bool Starter::heard_everyone() const {
  const std::uint64_t posts = context_.editions.newest().posts;
  return reported_ == context_.all_seats() && (answered_ & posts) == posts;
}

void Starter::restart(Request& request) {
  if (request_ != nullptr || recording()) return request.finish(Outcome::busy);
  request_ = &request;
  const Instant now = context_.now();
  grace_until_ = now + kRestartGrace;
  survey(now);
}

void Starter::rest() {
  pause(kNever, Outcome::running);
  phase_ = Phase::resting;
  lost_ = false;
  seen_run_ = true;
}

void Starter::wake() {
  if (active()) return;
  phase_ = Phase::pausing;
  next_at_ = context_.now();
  grace_until_ = next_at_ + kRestartGrace;
}

void Starter::pause(Instant until, Outcome outcome) {
  if (recording()) abandoned_ = start_;
  if (request_ != nullptr) std::exchange(request_, nullptr)->finish(outcome);
  phase_ = Phase::pausing;
  next_at_ = until;
}

void Starter::ask() {
  const wire::Survey survey{context_.spec.seat, ticket_, start_, known_start_};
  for (const SeatIndex seat : Bits(context_.all_seats() & ~recorded_)) {
    context_.to_seat(seat, survey);
  }
}

void Starter::survey(Instant now) {
  phase_ = Phase::surveying;
  ticket_ = context_.services.draw();
  reported_ = agreed_ = recorded_ = answered_ = 0;
  start_ = Epoch::none;
  // A copy of an earlier run thus ends before it can report that it is live.
  known_start_ = storage_.latest_run();
  next_at_ = now + kRoundTime;
  ask();
  context_.probe(context_.segment_posts(), 0);
}

void Starter::on_report(const wire::Report& report) {
  if (report.ticket != ticket_) return;
  if (phase_ == Phase::surveying) {
    reports_[report.seat] = report;
    reported_ |= bit(report.seat);
    known_start_ = std::max(known_start_, report.started);
    highest_ = std::max({highest_, report.started, report.stored_epoch});
    if (heard_everyone() || report.live) next_at_ = Instant::min();
  } else if (phase_ == Phase::recording && report.started == start_) {
    on_recording(report);
  }
}

void Starter::on_recording(const wire::Report& report) {
  if (report.stored > reports_[context_.spec.seat].stored) {
    // A copy went on after the survey, and may have confirmed a write.
    abandoned_ = start_;
    return survey(context_.now());
  }
  agreed_ |= bit(report.seat);
  if (report.start_saved) recorded_ |= bit(report.seat);
  if (is_recorded()) next_at_ = Instant::min();
}

void Starter::on_vote(const wire::Vote& vote) {
  if (phase_ != Phase::fencing || vote.ticket != ticket_) return;
  answered_ &= ~bit(vote.post);
  if (answered_ == 0) next_at_ = Instant::min();
}

void Starter::on_answer(const wire::Answer& answer) {
  if (phase_ != Phase::surveying || answer.post >= wire::kFirstWitness) return;
  answered_ |= bit(answer.post);
  highest_ = std::max(highest_, answer.promised);
  last_applied_ = std::max(last_applied_, answer.applied);
  if (heard_everyone()) next_at_ = Instant::min();
}

SeatIndex Starter::newest_seat() const {
  // Among equals: the one asked to restart, else the first that would start by itself.
  const auto merit = [&](SeatIndex seat) {
    const bool ready = request_ != nullptr ? seat == context_.spec.seat : reports_[seat].starting;
    return std::tuple(recency(reports_[seat]), ready);
  };
  SeatIndex newest = *Bits(reported_);
  for (const SeatIndex seat : Bits(reported_)) {
    if (merit(seat) > merit(newest)) newest = seat;
  }
  return newest;
}

bool Starter::provably_last(const wire::Report& newest) const {
  if ((newest.stored && !newest.stored_final) || last_applied_ > newest.stored.cycle) return false;
  for (const SeatIndex seat : Bits(reported_)) {
    const Epoch started = reports_[seat].started;
    const SeatIndex starter = wire::seat_of(started);
    const bool never_ran = has_bit(reported_, starter) && reports_[starter].abandoned == started;
    if (started > newest.stored_epoch && !never_ran) return false;
  }
  return true;
}

std::uint64_t Starter::silent_seats(std::uint64_t heard) const {
  std::uint64_t silent = 0;
  for (const SeatIndex seat : Bits(context_.all_seats() & ~heard)) {
    // The disk of an empty seat has left the plant, and no waiting brings it back.
    if (context_.address_of(seat).port != 0) silent |= bit(seat);
  }
  return silent;
}

bool Starter::needs_every_seat() const {
  return lost_ && request_ != nullptr && !request_->force;
}

bool Starter::is_recorded() const {
  return is_majority(recorded_) && (!needs_every_seat() || silent_seats(agreed_) == 0);
}

void Starter::conclude(Instant now) {
  for (const SeatIndex seat : Bits(reported_)) {
    if (!reports_[seat].live) continue;
    // A host that comes back with an old or empty disk must not forget that a run began.
    storage_.note_start(reports_[seat].started);
    return rest();
  }
  if (!heard_everyone() && now < grace_until_) return survey(now);
  if (request_ != nullptr) request_->silent_seats = silent_seats(reported_);
  if (!is_majority(reported_) || !has_bit(reported_, context_.spec.seat)) {
    lost_ = lost_ || seen_run_;
    return pause(now + kRoundTime, Outcome::too_few_hosts);
  }
  const SeatIndex newest = newest_seat();
  lost_ = !provably_last(reports_[newest]);
  if (needs_every_seat() && silent_seats(reported_) != 0) {
    return pause(now + kLostPause, Outcome::state_on_silent_host);
  }
  if (newest == context_.spec.seat) {
    if (context_.services.platform.is_behind(context_.spec.id)) {
      return pause(now + kRoundTime, Outcome::behind);
    }
    const StartLeave leave = context_.services.platform.leave_to_start(context_.spec.id);
    if (leave == StartLeave::not_yet) return pause(now + kRecordRetry, Outcome::busy);
    if (leave == StartLeave::needs_consent) return pause(now + kLostPause, Outcome::needs_consent);
  }
  if (newest == context_.spec.seat &&
      (request_ != nullptr || (!lost_ && reports_[newest].starting))) {
    return begin_recording(now);
  }
  if (request_ != nullptr) request_->seat = newest;
  pause(now + (lost_ ? kLostPause : kRoundTime), Outcome::newer_elsewhere);
}

void Starter::begin_recording(Instant now) {
  const std::uint64_t leap = lost_ ? kResumeEpochs : 0;
  start_ = wire::epoch_above(Epoch{wire::number(highest_) + leap}, context_.spec.seat);
  highest_ = start_;
  phase_ = Phase::recording;
  ticket_ = context_.services.draw();
  give_up_at_ = now + kRecordTimeout;
  next_at_ = now + kRecordRetry;
  ask();
}

/// The first frame would do the same, but it may wait a second for a standby.
std::optional<Launch> Starter::fence(Instant now) {
  if (phase_ == Phase::recording) {
    phase_ = Phase::fencing;
    fenced_by_ = now + kRoundTime;
  }
  context_.to_posts(
      context_.segment_posts(),
      wire::Claim{
          wire::Step::commit, start_, start_, {}, wire::kNoSeat, ticket_, context_.address()});
  return answered_ == 0 || now >= fenced_by_ ? launch() : std::nullopt;
}

std::optional<Launch> Starter::launch() {
  const Spec& spec = context_.spec;
  const ScanId stored = reports_[spec.seat].stored;
  const Edition& edition = context_.editions.newest();
  const Duration calendar = context_.services.platform.calendar();
  Restored restored;
  Ledger ledger;
  Cycle reach = 0;
  if (stored) {
    std::optional<Restored> found = context_.services.platform.restore(spec.id);
    if (!found) return std::nullopt;
    restored = std::move(*found);
    Ledger saved;
    std::memcpy(&saved, restored.state.data(), sizeof saved);
    reach = reach_of_run(saved, calendar, spec.period);
    ledger = {.time = saved.time,
              .write_count = saved.write_count,
              .stopped = with_flag(saved.stopped, kStoppedForLinks, false),
              .writes = saved.writes,
              .birth = saved.birth,
              .revision = saved.revision};
  } else {
    restored.state.resize(kLedgerBytes);
    restored.state.insert(restored.state.end(), edition.initial_image->begin(),
                          edition.initial_image->end());
  }
  ledger.edition = edition.id;
  if (ledger.revision < edition.provenance.stopped_by) ledger.stopped |= kStoppedByOperator;
  // It may go down, since revisions are numbered afresh once they have been deleted.
  ledger.revision = edition.provenance.revision;
  Cycle cycle = stored ? stored.cycle : spec.first_cycle - 1;
  if (lost_) {
    const std::int64_t periods =
        (std::max(restored.age, Duration()) + kRestartMargin) / spec.period + 1;
    cycle = std::max({cycle + periods, reach, last_applied_ + 1});
  }
  ledger.run_began = calendar;
  ledger.run_from = cycle;
  ledger.unrun = 1;
  std::memcpy(restored.state.data(), &ledger, sizeof ledger);
  if (request_ != nullptr) {
    request_->scan = stored;
    request_->last_applied = last_applied_;
    request_->age = restored.age;
    std::exchange(request_, nullptr)->finish(Outcome::done);
  }
  phase_ = Phase::resting;
  rest();
  return Launch{{start_, cycle}, std::move(restored.state), stored};
}

std::optional<Launch> Starter::poll(Instant drained) {
  if (drained < next_at_) return std::nullopt;
  const Instant now = context_.now();
  if (phase_ == Phase::pausing) {
    survey(now);
  } else if (phase_ == Phase::surveying) {
    conclude(now);
  } else if (now >= give_up_at_ || supersedes(storage_.latest_run(), start_)) {
    pause(now + Duration(context_.services.random.below(kLostPause.count())), Outcome::timed_out);
  } else {
    next_at_ = now + kRecordRetry;
    if (is_recorded()) return lost_ ? fence(now) : launch();
    ask();
  }
  return std::nullopt;
}

}  // namespace vplc::replica
