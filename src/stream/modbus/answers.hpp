// Which answer a panel that never pauses must have had when it sent a request. A Modbus client has
// at most 16 requests open, and those that the network has held up together come together.
#pragma once

#include <deque>

#include "base/time.hpp"

namespace vplc::stream {

class Answers {
 public:
  static constexpr std::size_t kMostOpen = 16;
  /// Requests that come within this may have been held up together.
  static constexpr Duration kQuiet = std::chrono::milliseconds(10);

  void note(Instant time) { times_.push_back(time); }

  /// For the next request, which `came_after` that time.
  Instant heard_before(Instant came_after) {
    while (times_.size() >= kMostOpen && times_.front() + kQuiet <= came_after) {
      heard_ = times_.front();
      times_.pop_front();
    }
    return heard_;
  }

 private:
  std::deque<Instant> times_;
  Instant heard_ = Instant::min();
};

}  // namespace vplc::stream
