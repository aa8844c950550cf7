#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace vplc::schedule {

/// The share of its host's link that a lane's records and links of several datagrams may take.
/// Slower lanes must leave the plant's fastest controllers most of it.
constexpr double share_of_link(bool is_fastest) {
  return is_fastest ? 0.7 : 0.2;
}

/// Holds one kind of bulk traffic to a share of the host's link, so that the small datagrams of
/// other scans never find a long queue in front of them.
class Pacer {
 public:
  Pacer(std::uint64_t link_bits_per_second, double share)
      : ns_per_byte_(8e9 / (static_cast<double>(link_bits_per_second) * share)) {}

  [[nodiscard]] Duration time_for(std::size_t bytes) const {
    return Duration(static_cast<std::int64_t>(static_cast<double>(bytes) * ns_per_byte_));
  }

  /// True if these bytes may go now, which uses up their share. Those that `can_wait` get only what
  /// the others leave.
  bool take(std::size_t bytes, Instant now, bool can_wait = false) {
    if (busy_until_ > now + (can_wait ? kBurst / 5 : kBurst)) return false;
    busy_until_ = std::max(busy_until_, now) + time_for(bytes);
    return true;
  }

  /// When to try again after a refusal.
  [[nodiscard]] Instant ready_at(bool can_wait = false) const {
    return busy_until_ - (can_wait ? Duration() : kBurst / 4);
  }

 private:
  static constexpr Duration kBurst = std::chrono::microseconds(100);

  double ns_per_byte_;
  Instant busy_until_ = Instant::min();
};

}  // namespace vplc::schedule
