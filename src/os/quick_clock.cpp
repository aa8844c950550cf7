#include "os/quick_clock.hpp"

#include <cmath>
#include <fstream>
#include <string>

namespace vplc::os {
namespace {

constexpr Duration kTrustedFor = std::chrono::microseconds(200);
constexpr Duration kMeasuredOver = std::chrono::milliseconds(20);
/// A reading that took longer was interrupted, so its time and its stamp do not belong together.
constexpr std::uint64_t kMostTicksToRead = 600;
/// Two rates within this share agree. The rate in use is lower by as much, so that it is not fast.
constexpr double kTolerance = 1e-3;

bool kernel_counts_stamps() {
  std::string source;
  std::ifstream("/sys/devices/system/clocksource/clocksource0/current_clocksource") >> source;
  return source == "tsc";
}

}  // namespace

QuickClock::QuickClock() : usable_(ticks() != 0 && kernel_counts_stamps()) {}

Instant QuickClock::read() {
  if (!usable_) return os::now();
  const std::uint64_t before = ticks();
  const Instant time = os::now();
  anchor_ = {time, ticks()};
  last_ = std::max(last_, time);
  trusted_ticks_ = 0;
  if (anchor_.ticks - before > kMostTicksToRead) return last_;
  if (time - since_.time >= kMeasuredOver) {
    const double rate = static_cast<double>((time - since_.time).count()) /
                        static_cast<double>(anchor_.ticks - since_.ticks);
    const bool agrees = std::abs(rate - measured_) < rate * kTolerance;
    rate_ = agrees ? static_cast<std::uint64_t>(std::ldexp(rate * (1 - kTolerance), kRateBits)) : 0;
    measured_ = rate;
    since_ = anchor_;
  }
  if (rate_ != 0) trusted_ticks_ = (kTrustedFor.count() << kRateBits) / rate_;
  return last_;
}

}  // namespace vplc::os
