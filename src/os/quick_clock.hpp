#pragma once

#include "os/clock.hpp"

namespace vplc::os {

/// CLOCK_MONOTONIC for one thread that reads it very often. For a short while after each real
/// reading it counts on from there by the processor's time stamps, which takes a third of the time.
/// It never goes back, and lags by under a microsecond. Where the kernel does not trust those
/// stamps, every reading is real.
class QuickClock {
 public:
  QuickClock();

  Instant now() {
    const std::uint64_t passed = ticks() - anchor_.ticks;
    if (passed >= trusted_ticks_) return read();
    return last_ = std::max(last_, anchor_.time + Duration(passed * rate_ >> kRateBits));
  }

 private:
  static constexpr int kRateBits = 32;

  struct Reading {
    Instant time;
    std::uint64_t ticks = 0;
  };

  static std::uint64_t ticks() {
#ifdef __x86_64__
    return __builtin_ia32_rdtsc();
#else
    return 0;
#endif
  }
  Instant read();

  Reading anchor_;
  std::uint64_t trusted_ticks_ = 0;
  /// Nanoseconds for each tick, in fixed point. 0 until two measurements in a row have agreed.
  std::uint64_t rate_ = 0;
  Instant last_;
  /// The rate is being measured from here.
  Reading since_;
  double measured_ = 0;
  bool usable_;
};

}  // namespace vplc::os
