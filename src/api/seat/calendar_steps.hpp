// A caller states its times by this host's calendar, which it reads in an offer. If the calendar is
// set back before the call comes, they all seem later than they were.
#pragma once

#include <mutex>

#include "base/time.hpp"

namespace vplc::api {

/// Thread-safe.
class CalendarSteps {
 public:
  /// The `calendar` was read between two readings of the steady clock.
  void note(Instant before, Duration calendar, Instant after) {
    const std::scoped_lock lock(mutex_);
    const Duration least = calendar - after.time_since_epoch();
    const Duration most = calendar - before.time_since_epoch();
    if (most < least_offset_) set_back_by_ = std::max(set_back_by_, after);
    least_offset_ = most < least_offset_ ? least : std::max(least_offset_, least);
  }

  [[nodiscard]] bool was_set_back_since(Instant time) const {
    const std::scoped_lock lock(mutex_);
    return set_back_by_ > time;
  }

 private:
  mutable std::mutex mutex_;
  /// The calendar has been at least so far ahead of the steady clock.
  Duration least_offset_ = Duration::min();
  Instant set_back_by_ = Instant::min();
};

}  // namespace vplc::api
