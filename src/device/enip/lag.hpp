// Inputs carry no time, but are numbered and sent at a known interval. If they fall behind that,
// either they wait in a queue or the adapter's timer is slow. A TCP handshake tells which, since
// its answer would wait in that queue too.
#pragma once

#include <optional>

#include "device/connection.hpp"
#include "device/waits.hpp"

namespace vplc::enip {

/// By how much one connection's inputs may be late.
class Lag {
 public:
  /// A sound adapter must have time for a handshake, however short its `watchdog` is.
  static constexpr Duration kSlack = std::chrono::milliseconds(200);

  /// `initial` is how long the connection took to open.
  Lag(Duration watchdog, Duration initial) : limit_(watchdog + kSlack), lag_(initial) {}

  /// Inputs have come, which the adapter was to send `planned` after the last that came.
  void note(Duration planned, Instant now);
  void await(device::Waits& waits) const;
  /// Begins a handshake if there is cause, and follows it. That may wait until the next inputs.
  void step(device::Filters& filters, Address adapter, device::Waits& waits, Instant now);

  /// The newest inputs count as so much older than they seem.
  [[nodiscard]] Duration excess() const { return std::max(lag_ - kSlack, Duration()); }
  /// They no longer count at all.
  [[nodiscard]] bool is_too_long() const { return lag_ >= limit_; }

 private:
  /// Whether the adapter has answered it, even with a refusal.
  bool ends_handshake();

  Duration limit_;
  Duration lag_;
  Instant came_at_ = kNever;
  std::optional<device::Connection> handshake_;
  Instant asked_at_ = Instant::min();
};

}  // namespace vplc::enip
