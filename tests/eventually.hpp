#pragma once

#include <functional>

#include "os/clock.hpp"

namespace vplc {

/// Waits for real threads to make `condition` true. The limit only keeps a failure from hanging.
inline bool eventually(const std::function<bool()>& condition) {
  using namespace std::chrono_literals;
  for (const Instant limit = os::now() + 30s; os::now() < limit; os::sleep_until(os::now() + 1ms)) {
    if (condition()) return true;
  }
  return false;
}

}  // namespace vplc
