// An adapter sends its inputs only to the primary, so nothing else shows whether they would pass
// another host's firewall. That host therefore knocks at the moving address, from UDP port 2222 to
// the same, and the primary answers. Each datagram is like one of an adapter's connection.
#pragma once

#include "base/time.hpp"
#include "device/sockets.hpp"

namespace vplc::enip {

inline constexpr Duration kKnockEvery = std::chrono::milliseconds(250);

/// The primary's side.
class Door {
 public:
  /// Whether that is a knock. It is answered through `socket` while the `lease` lasts.
  bool hear(const device::Arrival& arrival, const os::Descriptor& socket, Instant lease,
            Instant now);
  /// Knocks have been answered for so long that a host which has had no answer is to blame. If none
  /// comes in, firewalls may let in adapters alone, and knocks show nothing.
  [[nodiscard]] bool has_answered_lately(Instant now) const;

 private:
  Instant answers_since_ = kNever;
  Instant answered_at_ = Instant::min();
};

/// The other hosts' side.
class Knocker {
 public:
  /// `socket` is connected to the moving address, or is closed if none could be made.
  void knock(os::Descriptor socket, Instant now);
  [[nodiscard]] bool is_due(Instant now) const { return now - kKnockEvery / 2 >= knocked_at_; }
  [[nodiscard]] bool was_answered() const { return unanswered_ == 0; }
  /// For about a second.
  [[nodiscard]] bool gets_no_answer() const;

 private:
  os::Descriptor socket_;
  Instant knocked_at_ = Instant::min();
  /// Patience is counted in knocks, so that a stall of this host uses up none.
  int unanswered_ = 0;
};

}  // namespace vplc::enip
