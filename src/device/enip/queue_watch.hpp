#pragma once

#include "device/enip/lag.hpp"
#include "device/enip/ping.hpp"

namespace vplc::enip {

/// A Lag with its pings, for adapters and for PROFINET's stations.
class QueueWatch : public Lag {
 public:
  static constexpr const char* kQueued = "its inputs wait in a queue on their way";

  using Lag::Lag;

  /// Follows each `note`. Throws std::runtime_error if only a new connection can tell more.
  void judge(std::uint32_t ip, Duration watchdog, Instant now);
  /// The inputs are too late to count.
  [[nodiscard]] bool is_late() const { return is_late_; }

 private:
  /// While there is cause.
  std::optional<Ping> ping_;
  bool is_late_ = false;
};

}  // namespace vplc::enip
