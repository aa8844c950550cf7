#include "lab/verify/watchdog_check.hpp"

#include <algorithm>

#include "base/bits.hpp"

namespace vplc::verify {

void WatchdogCheck::judge_hold(std::size_t index, Instant time) {
  const Instant since = driving_since_[index];
  const CouplerMap& coupler = case_.coupler(index);
  const Duration watchdog = case_.longest_watchdog(index);
  if (since == kNever || time - since <= watchdog) return;
  const Instant expiry = since + watchdog;
  case_.found(
      case_.excused({since, expiry}) ? Violation::not_safe_when_lost : Violation::stale_output,
      "{} held its outputs for {:.3f} ms, and its watchdog time is {}", coupler.name,
      to_ms(time - since), format_duration(watchdog));
}

void WatchdogCheck::applied(const record::Applied& frame) {
  const Duration age = frame.time - frame.sampled;
  for (const std::size_t index : Bits(frame.couplers)) {
    judge_hold(index, frame.time);
    driving_since_[index] = frame.time;
    cycles_[index] = frame.scan.cycle;
    const CouplerMap& coupler = case_.coupler(index);
    if (age > case_.longest_watchdog(index) + case_.longest_period()) {
      case_.found(Violation::stale_output, "{} applied {}, whose inputs were {:.3f} ms old",
                  coupler.name, describe(frame.scan), to_ms(age));
    }
  }
}

void WatchdogCheck::went_safe(const record::WentSafe& event) {
  judge_hold(event.coupler, event.time);
  const Instant since = std::min(driving_since_[event.coupler], event.time);
  driving_since_[event.coupler] = kNever;
  if (!event.is(coupler::SafeCause::watchdog)) return;
  if (trips_.empty() || trips_.back().time.from != since ||
      trips_.back().time.until != event.time || trips_.back().cycle != cycles_[event.coupler]) {
    trips_.push_back({{since, event.time}, cycles_[event.coupler]});
  }
  trips_.back().couplers |= only(event.coupler);
}

void WatchdogCheck::field_restarted() {
  std::ranges::fill(driving_since_, kNever);
}

void WatchdogCheck::finish(Instant end) {
  // A field that is further behind has stopped watching.
  const Instant watched = std::max(case_.run.watched_until, end - case_.run.options.recovery);
  const Instant heard = std::min({end, watched, case_.run.options.field_last_heard});
  for (std::size_t index = 0; index < driving_since_.size(); ++index) {
    judge_hold(index, heard - case_.run.options.watchdog_grace);
  }
  for (const Trips& trips : trips_) {
    PeriodReport& report = case_.run.report.of_period(case_.period_in(trips.time));
    if (trips.time.until > end) continue;
    std::uint64_t& count = case_.excused(trips.time) ? report.excused_trips : report.trips;
    for (const std::size_t index : Bits(trips.couplers)) {
      if (case_.removal_after(index, trips.cycle) != trips.cycle + 1) ++count;
    }
  }
}

}  // namespace vplc::verify
