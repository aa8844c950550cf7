#pragma once

#include "device/enip/lag.hpp"
#include "device/enip/ping.hpp"
#include "device/enip/syn_ping.hpp"

namespace vplc::enip {

/// A Lag with its pings, for adapters and for PROFINET's stations.
class QueueWatch : public Lag {
 public:
  static constexpr const char* kQueued = "its inputs wait in a queue on their way";

  using Lag::Lag;

  /// Follows each `note`. Throws std::runtime_error if only a new connection can tell more.
  void judge(std::uint32_t ip, Duration watchdog, Instant now);
  /// Follows `judge`. Whether to time a round trip in another way, since pings get no answer.
  bool takes_other_turn(Instant now);
  /// The other way for an adapter.
  void ask_by_tcp(Address adapter, Instant now);
  /// The inputs are too late to count.
  [[nodiscard]] bool is_late() const { return is_late_; }

 private:
  /// While there is cause.
  std::optional<Ping> ping_;
  std::optional<SynPing> syn_ping_;
  /// When the other way is due, unless a ping is answered first.
  Instant other_turn_ = kNever;
  bool is_late_ = false;
};

}  // namespace vplc::enip
