#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.hpp"

namespace vplc::os {

/// CLOCK_MONOTONIC.
inline Instant now() {
  return std::chrono::steady_clock::now();
}

/// CLOCK_REALTIME: time since 1970. It may step either way.
inline Duration calendar_now() {
  return std::chrono::system_clock::now().time_since_epoch();
}

/// CPU time used so far, in the kernel too. Each takes a system call.
Duration thread_cpu_time();
Duration process_cpu_time();

timespec to_timespec(Duration duration);
void sleep_until(Instant deadline);

/// Converts the calendar times that the kernel puts on datagrams. The two clocks run at one rate,
/// so their distance changes only when the calendar is stepped.
class CalendarOffset {
 public:
  /// Notices a step. Returns the present.
  Instant refresh();
  /// Takes that distance between the clocks, which was measured at `present`.
  void set(Duration offset, Instant present);
  /// For a stamp that was made before `refresh` returned `present`, on either side of the last
  /// step. In doubt it gives the later time, so that a step makes no datagram look old.
  [[nodiscard]] Instant to_instant(Duration calendar, Instant present) const {
    const Instant since(calendar - offset_);
    const Instant until(calendar - former_offset_);
    if (until > step_noticed_at_) return std::min(since, present);
    return since > present ? until : std::max(since, until);
  }

 private:
  Duration offset_{};
  Duration former_offset_{};
  Instant step_noticed_at_ = Instant::min();
};

}  // namespace vplc::os
