#include "replica/roles/planner.hpp"

#include <utility>

#include "replica/devices/devices.hpp"

namespace vplc::replica {
namespace {

constexpr std::uint64_t kStrikesToShun = 4;
constexpr std::uint64_t kMostDoublings = 6;
/// So many that a host which is late half of the time does not pass by luck.
constexpr std::uint32_t kTrialScans = 20;
constexpr Duration kFirstShunTime = 2s;
/// A seat that could not reach the couplers says so once it can. Failing that, it is tried again.
constexpr Duration kCutOffTime = 5s;
/// When a whole plant stops, its hosts are told within this time. No copy need move for that.
constexpr Duration kNoticeTime = 100ms;
/// When disks fail or recover together, all have said so within this time.
constexpr Duration kDiskNoticeTime = 1500ms;
/// A storm is over once some usual seat has had no stall for this long, and so many periods.
constexpr Duration kStormMemory = 1s;
constexpr int kPeriodsOfStormMemory = 20;
/// A seat that has been silent for longer is gone, in any weather.
constexpr Duration kLongestStall = 100ms;

/// Every seat is tested for that, so a seat with no copy need not wait for kCutOffTime.
bool misses_devices(const Context& context, SeatIndex seat) {
  return context.devices != nullptr && has_bit(context.devices->paths.cut_off(), seat);
}

bool is_absent(const Context& context, SeatIndex seat) {
  return context.devices != nullptr && has_bit(context.devices->paths.absent(), seat);
}

}  // namespace

void Planner::recall(const Ledger& ledger) {
  for (const SeatIndex seat : Bits(context_.all_seats())) {
    if (ledger.strikes[seat].last > strikes_[seat].last) strikes_[seat] = ledger.strikes[seat];
  }
  time_ = ledger.clock();
  willing_ = answered_ = cut_off_ = 0;
  survey_interval_ = unwanted_for_ = {};
}

Duration Planner::shun_time(std::uint64_t count) const {
  if (count < kStrikesToShun) return {};
  return std::max(kFirstShunTime, context_.timing.period * 30) *
         bit(std::min(count - kStrikesToShun, kMostDoublings));
}

std::uint64_t Planner::other_usual_seats() const {
  std::uint64_t seats = 0;
  for (const SeatIndex seat : Bits(context_.other_seats() & context_.laid_out_seats())) {
    if (context_.spec.seats[seat].usual) seats |= bit(seat);
  }
  return seats;
}

bool Planner::in_storm() const {
  const Instant own_stall = context_.services.recovery.last_stall().ended;
  if (own_stall == Instant::min()) return false;
  const Duration period = context_.timing.period;
  const Instant now = context_.now();
  const Instant lately = now - std::max(kStormMemory, period * kPeriodsOfStormMemory);
  if (own_stall < lately) return false;
  const std::uint64_t usual = other_usual_seats();
  for (const SeatIndex seat : Bits(usual)) {
    if (context_.is_closed(seat) || context_.back_at(seat) < lately ||
        context_.heard_from(seat) < now - std::max(kLongestStall, period * 3))
      return false;
  }
  return usual != 0;
}

void Planner::strike(SeatIndex seat) {
  if (in_storm()) return;
  Strikes& strikes = strikes_[seat];
  last_blamed_ = seat;
  if (shunned(seat)) return;
  const Duration memory = 2 * shun_time(strikes.count) + context_.timing.period * 30;
  strikes = {time_, time_ - strikes.last <= memory ? strikes.count + 1 : 1};
}

void Planner::shun(SeatIndex seat) {
  for (std::uint64_t count = 0; count < kStrikesToShun; ++count) strike(seat);
}

bool Planner::shunned(SeatIndex seat) const {
  return time_ - strikes_[seat].last < shun_time(strikes_[seat].count) && !in_storm();
}

bool Planner::distrusts(SeatIndex seat) const {
  return shunned(seat) && !shunned(context_.spec.seat);
}

bool Planner::late_again(SeatIndex seat) const {
  return strikes_[seat].count > 1 && !shunned(context_.spec.seat) && !in_storm();
}

bool Planner::late_lately(SeatIndex seat) const {
  if (in_storm()) return false;
  const Duration memory = std::max(kFirstShunTime, context_.timing.period * kTrialScans * 20);
  if (shunned(context_.spec.seat)) return seat == last_blamed_;
  return shunned(seat) || (strikes_[seat].count > 0 && time_ - strikes_[seat].last < memory);
}

void Planner::note_reach(SeatIndex seat, bool has_reach) {
  const bool is_cut_off = !has_reach || misses_devices(context_, seat);
  cut_off_ = is_cut_off ? cut_off_ | bit(seat) : cut_off_ & ~bit(seat);
  if (!has_reach) cut_off_until_[seat] = context_.now() + kCutOffTime;
}

void Planner::retry_cut_off(Instant now) {
  for (const SeatIndex seat : Bits(cut_off_)) {
    if (now >= cut_off_until_[seat] && !misses_devices(context_, seat)) cut_off_ &= ~bit(seat);
  }
}

void Planner::note_disk(SeatIndex seat, bool fails) {
  if (fails == has_bit(failing_disks_, seat)) return;
  failing_disks_ ^= bit(seat);
  disks_changed_at_ = context_.now();
}

bool Planner::ranks_last(SeatIndex seat, bool holds) const {
  return has_bit(failing_disks_, seat) &&
         (!holds || context_.now() >= disks_changed_at_ + kDiskNoticeTime);
}

std::uint64_t Planner::prospects(const Others& others) const {
  const bool all_stay = context_.serving() && (others.standbys & (others.leaving | cut_off_)) == 0;
  const std::uint64_t usual = other_usual_seats();
  // One that answers, but takes no copy, must not keep the place vacant.
  if (!all_stay || (usual & (refusing_ | cut_off_)) != 0 || !in_storm())
    return context_.other_seats();
  return usual & ~others.standbys & ~others.learners;
}

void Planner::survey(std::uint64_t seats, std::uint64_t edition, Duration interval) {
  willing_ &= std::exchange(answered_, 0);
  if ((willing_ & ~cut_off_) == 0) unwanted_for_ += survey_interval_;
  survey_interval_ = interval;
  ticket_ = context_.services.draw();
  for (const SeatIndex seat : Bits(seats)) {
    context_.to_seat(
        seat, wire::Survey{.seat = context_.spec.seat, .ticket = ticket_, .edition = {edition}});
  }
}

void Planner::on_report(const wire::Report& report) {
  if (report.ticket != ticket_) return;
  note_disk(report.seat, report.disk_fails);
  if (!report.willing || report.program != context_.fingerprint) {
    refusing_ |= bit(report.seat);
    return forget(report.seat);
  }
  refusing_ &= ~bit(report.seat);
  willing_ |= bit(report.seat);
  answered_ |= bit(report.seat);
  if (!has_bit(cut_off_, report.seat)) unwanted_for_ = {};
}

bool Planner::leaving() const {
  return !context_.serving() && context_.now() - context_.services.presence_since >= kNoticeTime;
}

std::uint64_t Planner::candidates() const {
  return willing_ & context_.members.open();
}

std::size_t Planner::rank(SeatIndex seat) const {
  return context_.spec.seats[seat].rank;
}

bool Planner::unfit(SeatIndex seat, const Others& others) const {
  if (context_.devices != nullptr && has_bit(context_.devices->paths.suspects(), seat)) return true;
  if (is_absent(context_, seat) && !leaving()) return true;
  return shunned(seat) || has_bit(cut_off_, seat) ||
         (seat == context_.spec.seat ? leaving() : has_bit(others.leaving, seat));
}

bool Planner::content(const Others& others, std::size_t wanted) const {
  const SeatIndex own = context_.spec.seat;
  bool content = rank(own) == 0 && !unfit(own, others) && others.witnesses == 0 &&
                 (failing_disks_ & (bit(own) | others.standbys)) == 0 &&
                 static_cast<std::size_t>(std::popcount(others.standbys)) == wanted;
  for (const SeatIndex seat : Bits(others.standbys)) {
    content = content && rank(seat) <= wanted && !unfit(seat, others);
  }
  return content;
}

SeatIndex Planner::best_primary(const Others& others) const {
  const SeatIndex own = context_.spec.seat;
  SeatIndex best = wire::kNoSeat;
  std::uint64_t outside = others.learners | candidates();
  // A witness that has nowhere else to go is dismissed as soon as it is paired.
  if (leaving() || context_.members.count() == 3) outside &= ~others.witnesses;
  const auto drawbacks = [&](SeatIndex seat) {
    return std::tuple(is_absent(context_, seat), ranks_last(seat, seat == own), rank(seat));
  };
  for (const SeatIndex seat : Bits(bit(own) | others.standbys | outside)) {
    if (unfit(seat, others)) continue;
    if (best == wire::kNoSeat || drawbacks(seat) < drawbacks(best)) best = seat;
  }
  return best != wire::kNoSeat ? best : own;
}

std::uint64_t Planner::best_standbys(const Others& others, std::size_t count) const {
  const Spec& spec = context_.spec;
  const SeatIndex primary = best_primary(others);
  std::uint64_t chosen = others.standbys != 0 && primary != spec.seat ? bit(primary) : 0;
  const auto drawbacks = [&](SeatIndex seat) {
    bool shares_rack = false;
    for (const SeatIndex other : Bits(chosen | bit(spec.seat))) {
      shares_rack = shares_rack || spec.seats[other].rack == spec.seats[seat].rack;
    }
    // With two standbys the placement has weighed the racks already.
    const bool is_spare = count > 1 && !spec.seats[seat].usual;
    return std::tuple(has_bit(cut_off_, seat), has_bit(others.leaving, seat), shunned(seat),
                      is_absent(context_, seat), ranks_last(seat, has_bit(others.standbys, seat)),
                      is_spare, shares_rack, rank(seat));
  };
  for (std::size_t taken = std::popcount(chosen); taken < count; ++taken) {
    std::uint64_t seats = (others.standbys | others.learners | candidates()) & ~chosen;
    // A host that is being emptied, cut off or shunned is better than no standby, and no more. A
    // witness must outlive the standby that it would vote out.
    if (chosen != 0) seats &= ~others.leaving & ~others.witnesses & ~cut_off_;
    if (count > 1 && (seats & ~others.witnesses & ~others.leaving & ~cut_off_) != 0)
      seats &= ~others.witnesses;
    SeatIndex best = wire::kNoSeat;
    for (const SeatIndex seat : Bits(seats)) {
      if (chosen != 0 && (count > 1 ? has_bit(others.unfit, seat) : shunned(seat))) continue;
      if (best == wire::kNoSeat || drawbacks(seat) < drawbacks(best)) best = seat;
    }
    if (best != wire::kNoSeat) chosen |= bit(best);
  }
  return chosen;
}

bool Planner::is_urgent(const Others& others) const {
  const Spec& spec = context_.spec;
  std::uint64_t elsewhere = 0;
  for (const SeatIndex seat : Bits(context_.other_seats() & context_.laid_out_seats())) {
    if (spec.seats[seat].rack != spec.seats[spec.seat].rack) elsewhere |= bit(seat);
  }
  const bool can_leave_one_rack =
      (others.standbys & elsewhere) == 0 && ((others.learners | candidates()) & elsewhere) != 0;
  const bool is_about_to_halt = spec.stop_on_standby_loss && (others.standbys & ~cut_off_) == 0;
  return leaving() || (others.leaving & others.standbys) != 0 || can_leave_one_rack ||
         is_about_to_halt || (failing_disks_ & (bit(spec.seat) | others.standbys)) != 0;
}

std::uint32_t Planner::trial_scans(bool urgent) const {
  return std::max(context_.timing.steady_scans, urgent ? 0 : kTrialScans);
}

}  // namespace vplc::replica
