#include "device/modbus/debt.hpp"

#include <algorithm>
#include <utility>

namespace vplc::modbus {
namespace {

using namespace std::chrono_literals;

/// The manual asks for less.
constexpr Duration kLongestOwnWatchdog = 60s;
constexpr Duration kBetweenAttempts = 200ms;
constexpr Duration kShortestRest = 2s;

}  // namespace

void Debt::incur(Instant now) {
  is_open_ = true;
  arrived_by_ = now + watchdog_;
}

bool Debt::is_open(Instant now) const {
  const Duration own = stated_ != Duration() ? stated_ : kLongestOwnWatchdog;
  return is_open_ && now - own <= std::max(arrived_by_, answered_at_);
}

std::optional<Duration> Debt::pause(bool was_answered, Instant now) {
  leaving_since_ = std::min(leaving_since_, now);
  // One that has long been off must not hold up a field's restart.
  const bool insists = now - kLeastEffort < std::min(leaving_since_, answered_at_);
  // Whoever waits for the device cannot wait for a watchdog whose time is not known.
  if (!is_open_ || (!insists && (stated_ == Duration() || !is_open(now)))) return std::nullopt;
  if (!was_answered) return kBetweenAttempts;
  if (!insists) return stated_ + watchdog_;
  // Most watchdogs run out in one rest. After that, attempts keep nothing on that was not anyway.
  if (std::exchange(has_rested_, true)) return kBetweenAttempts;
  return std::min(std::max({stated_ + watchdog_, 2 * watchdog_, kShortestRest}), kLeastEffort / 2);
}

}  // namespace vplc::modbus
