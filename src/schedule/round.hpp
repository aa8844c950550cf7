// A round is the scans that a lane runs back to back. Their records then leave together, in one
// run of datagrams to each peer. journal/phases.md has the reasons for these lengths.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace vplc::schedule {

/// How long a finished scan's record may wait for the other scans of its round. A lane with long
/// periods sleeps, and each round costs it and its peers several wake-ups with cold caches.
constexpr Duration longest_hold(Duration period) {
  using namespace std::chrono_literals;
  return std::min<Duration>(period / 8, std::clamp<Duration>(period / 24, 625us, 4ms));
}

/// How much work a plant gives one phase of a lane. It still makes one round on a slow day.
constexpr Duration planned_round(Duration period) {
  return longest_hold(period) * 4 / 5;
}

class Round {
 public:
  /// A long round must not hold up a faster controller of the same lane.
  explicit Round(Duration shortest_period) : hold_(longest_hold(shortest_period)) {}

  /// Whether a scan that may take `cost` can begin without keeping any record waiting too long.
  [[nodiscard]] bool has_room(Duration cost, Instant now) const { return now + cost <= ends_by_; }
  void add(Instant ended) { ends_by_ = std::min(ends_by_, ended + hold_); }

 private:
  Duration hold_;
  Instant ends_by_ = kNever;
};

}  // namespace vplc::schedule
