// To open a TCP connection takes as long as ten cyclic frames, and a host may want hundreds at
// once. So a thread opens them one at a time, in the gaps between its frames, and at a bounded
// rate. A thread that is behind does less of that, never more. See journal/stock-storm.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.hpp"

namespace vplc::device {

/// Each has a ration of its own.
enum class Haste : std::uint8_t {
  /// A few pings, or the return of a device that has just tripped. It goes first.
  pressing,
  /// Any other connection.
  patient
};

/// When one thread may next do a piece of work that can wait.
class Leisure {
 public:
  /// What a piece may take.
  static constexpr Duration kRoom = std::chrono::microseconds(150);
  /// Work may be so far ahead of its rate. That is enough for all devices of one controller.
  static constexpr Duration kBurst = std::chrono::milliseconds(640);
  /// A thread is behind once it has had less than a quarter of such a span to spare. Then its
  /// pieces are that far apart.
  static constexpr Duration kSpan = std::chrono::milliseconds(250);
  static constexpr Duration kWhileBehind = std::chrono::milliseconds(20);

  /// A thread that has no such gap still does one piece this often.
  static constexpr Duration longest_wait(Haste haste) {
    return std::chrono::milliseconds(haste == Haste::pressing ? 1 : 4);
  }
  /// Patient work gets two turns a second for each device that is `tested` by connections, which
  /// is four times what their routine tests need.
  static Duration interval(Haste haste, std::size_t tested) {
    constexpr std::size_t kFewest = 50;
    if (haste == Haste::pressing) return std::chrono::milliseconds(2);
    return Duration(std::chrono::milliseconds(500)) / static_cast<int>(std::max(tested, kFewest));
  }

  /// The thread has had nothing to do for so long. A wait for its CPU does not count.
  void note_rest(Duration rest, Instant now) {
    rested_ += rest;
    if (now - span_began_ < kSpan) return;
    is_behind_ = span_began_ != Instant() && rested_ < (now - span_began_) / 4;
    span_began_ = now;
    rested_ = {};
  }
  /// For work that has been wanted `since` then, while other work is `due`. kNever if that comes
  /// first.
  [[nodiscard]] Instant next(Haste haste, Instant since, Instant due, Instant now) const {
    const Instant paid = paid_until_[static_cast<std::size_t>(haste)] - kBurst;
    const Instant turn = std::max({since, now, paid, is_behind_ ? taken_at_ + kWhileBehind : now});
    const bool is_starved = now - longest_wait(haste) >= std::max(since, taken_at_);
    return turn + kRoom <= due || (is_starved && turn == now) ? turn : kNever;
  }
  void take(Haste haste, std::size_t tested, Instant now) {
    Instant& paid = paid_until_[static_cast<std::size_t>(haste)];
    paid = std::max(paid, now) + interval(haste, tested);
    taken_at_ = now;
  }

 private:
  /// By Haste.
  std::array<Instant, 2> paid_until_{};
  Instant taken_at_;
  Instant span_began_;
  Duration rested_{};
  bool is_behind_ = false;
};

}  // namespace vplc::device
