// To open a TCP connection takes as long as ten cyclic frames, and a host may want hundreds at
// once. So a thread opens them one at a time, in the gaps between its frames, and at a bounded
// rate. See journal/stock-plant.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace vplc::device {

/// When one thread may next do a piece of work that can wait.
class Leisure {
 public:
  /// What a piece may take.
  static constexpr Duration kRoom = std::chrono::microseconds(150);
  /// A thread that has no such gap still does one this often.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(4);
  /// It may be so far ahead of its rate.
  static constexpr Duration kBurst = std::chrono::milliseconds(640);

  /// The rate is twice a second for each of the thread's devices, which is four times what their
  /// routine tests need. A burst is always enough for all devices of one controller.
  static Duration interval(std::size_t devices) {
    constexpr std::size_t kFewest = 50;
    return Duration(std::chrono::milliseconds(500)) / static_cast<int>(std::max(devices, kFewest));
  }

  /// For work that has been wanted `since` then, while other work is `due`. kNever if that comes
  /// first.
  [[nodiscard]] Instant next(Instant since, Instant due, Instant now) const {
    const Instant turn = std::max({since, paid_until_ - kBurst, now});
    const bool is_starved = now - kLongestWait >= std::max(since, taken_at_);
    return turn + kRoom <= due || (is_starved && turn == now) ? turn : kNever;
  }
  void take(std::size_t devices, Instant now) {
    paid_until_ = std::max(paid_until_, now) + interval(devices);
    taken_at_ = now;
  }

 private:
  Instant paid_until_;
  Instant taken_at_;
};

}  // namespace vplc::device
