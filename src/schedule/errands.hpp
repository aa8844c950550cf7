// Errands are the messages between hosts that no output waits for, such as surveys and the
// greetings of learners. A fault gives every controller some, each by its own timers. With a
// datagram for each, they would crowd the scans out of a narrow network, and so cause more faults.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace vplc::schedule {

/// How many datagrams a lane may send that hold nothing but errands.
class ErrandBudget {
 public:
  /// Once the budget is spent, such datagrams to one peer are this far apart. An errand and its
  /// answer may each wait so long, and are still prompt.
  static constexpr Duration gap(Duration period) {
    return std::min<Duration>(period * 3 / 20, std::chrono::milliseconds(15));
  }

  /// True if the budget covers one more, which is then charged. It gains one in each `gap`.
  bool spend(Duration gap, Instant now) {
    if (spent_until_ > now + gap * kBurst) return false;
    spent_until_ = std::max(spent_until_, now) + gap;
    return true;
  }

 private:
  /// Enough for one controller to replace a standby, and few enough for a switch's queue.
  static constexpr int kBurst = 16;

  Instant spent_until_ = Instant::min();
};

}  // namespace vplc::schedule
