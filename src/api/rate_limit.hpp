#pragma once

#include <algorithm>
#include <mutex>

#include "base/time.hpp"

namespace vplc::api {

/// Admits so many requests a second, and up to a second's worth at once. Thread-safe.
class RateLimit {
 public:
  explicit RateLimit(std::uint32_t per_second) : spacing_(kBurst / per_second) {}

  bool admit(Instant now) {
    const std::lock_guard lock(mutex_);
    const Instant paid = std::max(paid_until_, now) + spacing_;
    if (paid > now + kBurst) return false;
    paid_until_ = paid;
    return true;
  }

 private:
  static constexpr Duration kBurst = std::chrono::seconds(1);

  Duration spacing_;
  std::mutex mutex_;
  Instant paid_until_;
};

}  // namespace vplc::api
