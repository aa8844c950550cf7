// To open a TCP connection takes as long as ten cyclic frames, and a host may want hundreds at
// once. So a thread opens them one at a time, in the gaps between its frames. See
// journal/stock-storm.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace vplc::device {

enum class Haste : std::uint8_t {
  /// Work that is cheap or soon over, such as a ping or the return of a device that has just
  /// tripped. It takes the next gap.
  pressing,
  /// Work that could go on for good. It also keeps to a rate, and waits for all pressing work.
  rationed
};

/// When one thread may next do a piece of work that can wait.
class Leisure {
 public:
  /// What a piece may take.
  static constexpr Duration kRoom = std::chrono::microseconds(150);
  /// Rationed work may be so far ahead of its rate.
  static constexpr Duration kBurst = std::chrono::milliseconds(640);

  /// A thread that has no such gap still does one piece this often.
  static constexpr Duration longest_wait(Haste haste) {
    return std::chrono::milliseconds(haste == Haste::pressing ? 1 : 4);
  }
  /// The rate is twice a second for each of the thread's devices, which is four times what their
  /// routine tests need. A burst is always enough for all devices of one controller.
  static Duration interval(std::size_t devices) {
    constexpr std::size_t kFewest = 50;
    return Duration(std::chrono::milliseconds(500)) / static_cast<int>(std::max(devices, kFewest));
  }

  /// For work that has been wanted `since` then, while other work is `due`. kNever if that comes
  /// first.
  [[nodiscard]] Instant next(Haste haste, Instant since, Instant due, Instant now) const {
    const Instant turn =
        std::max({since, now, haste == Haste::rationed ? paid_until_ - kBurst : now});
    const bool is_starved = now - longest_wait(haste) >= std::max(since, taken_at_);
    return turn + kRoom <= due || (is_starved && turn == now) ? turn : kNever;
  }
  void take(Haste haste, std::size_t devices, Instant now) {
    if (haste == Haste::rationed) paid_until_ = std::max(paid_until_, now) + interval(devices);
    taken_at_ = now;
  }

 private:
  Instant paid_until_;
  Instant taken_at_;
};

}  // namespace vplc::device
