// An adapter sends its inputs only to the primary, so nothing else shows whether they would pass
// another host's firewall. That host therefore knocks at the moving address, from UDP port 2222 to
// the same, and the primary answers from the port that its adapters send from. So a firewall sees
// what it would see of an adapter's connection, also if it lets in all that looks like a reply.
#pragma once

#include "base/time.hpp"
#include "device/sockets.hpp"

namespace vplc::enip {

inline constexpr Duration kKnockEvery = std::chrono::milliseconds(250);

bool is_knock(ByteView datagram);

/// The primary's side.
class Door {
 public:
  void answer(std::uint32_t host, Instant now);
  /// Knocks have been answered for so long that a host which has had no answer is to blame. If none
  /// comes in, firewalls may let in adapters alone, and knocks show nothing.
  [[nodiscard]] bool has_answered_lately(Instant now) const;

  os::Descriptor socket;

 private:
  Instant answers_since_ = kNever;
  Instant answered_at_ = Instant::min();
};

/// The other hosts' side.
class Knocker {
 public:
  /// Whether the last knock has been answered. It is asked once for each.
  bool take_answer();
  void knock(std::uint32_t ip, Instant now);
  [[nodiscard]] bool is_due(Instant now) const { return now - kKnockEvery / 2 >= knocked_at_; }
  /// For about a second.
  [[nodiscard]] bool gets_no_answer() const;

  /// It hears any port of the moving address, or is closed if none could be made.
  os::Descriptor socket;

 private:
  Instant knocked_at_ = Instant::min();
  /// Patience is counted in knocks, so that a stall of this host uses up none.
  int unanswered_ = 0;
};

}  // namespace vplc::enip
