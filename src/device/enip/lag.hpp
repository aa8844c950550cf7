// Inputs carry no time, but are numbered and sent at a known interval. If they fall behind that,
// either they wait in a queue or the adapter's timer is slow. The answer to a ping waits in the
// same queue, and so comes with the inputs that are as late. Only such an answer makes inputs old:
// a ping that gets none shows nothing. And only a round trip makes them young again, since the
// adapter's timer may be fast. See journal/evidence-from-devices.md.
#pragma once

#include "base/time.hpp"

namespace vplc::enip {

/// By how much one connection's inputs are late.
class Lag {
 public:
  /// A sound adapter may take so long over a ping, however short its `watchdog` is.
  static constexpr Duration kSlack = std::chrono::milliseconds(100);

  /// `known` is the delay that they have been seen to have.
  Lag(Duration interval, Duration known, Instant now)
      : interval_(interval), behind_(known), shown_(known), last_trip_(known), heard_at_(now) {}

  /// The numbers cannot tell how far behind they were before the first came here. So a ping must.
  void doubt(Instant now);
  /// Inputs have come, whose number is so much above that of the last.
  void note(std::uint32_t step, Instant now);
  [[nodiscard]] bool is_suspect() const;
  /// Whether to send a ping, which it then takes to be sent.
  bool take_turn(Instant now);
  /// A ping has been answered, in a time between these two.
  void hear(Duration least, Duration most, Instant now);

  /// Another request has been answered in that time. That can only lower the delay, since the
  /// device may have been slow over it.
  void limit(Duration trip) { shown_ = std::min(shown_, trip); }

  /// The newest inputs count as so much older than they seem.
  [[nodiscard]] Duration excess() const { return std::max(shown_ - kSlack, Duration()); }
  /// No answer has borne that out for long.
  [[nodiscard]] bool is_outdated(Instant now) const;
  void forget() { shown_ = last_trip_ = {}; }

 private:
  Duration interval_;
  /// The most that it can be, by the numbers, and the least, by the answers.
  Duration behind_;
  Duration shown_;
  Duration last_trip_;
  Instant heard_at_;
  Instant came_at_ = kNever;
  Instant asked_at_ = Instant::min();
  Instant unanswered_since_ = kNever;
};

}  // namespace vplc::enip
