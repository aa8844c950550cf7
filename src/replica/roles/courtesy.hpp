// How long a copy that has been outbid leaves the voters to the other. Bidding again at once would
// undo the other claim between its two steps or before its first frame, and it ours, for ever.
// Nothing here bears on safety. journal/rare-failures.md has the measurements.
#pragma once

#include <utility>

#include "schedule/detector.hpp"

namespace vplc::replica {

class Courtesy {
 public:
  explicit Courtesy(const schedule::Timing& timing) : timing_(timing) {}

  void begin_round(Instant now) {
    earlier_ = now - voted_at_ < timing_.abandonment ? slowest_ : Duration();
    slowest_ = {};
    began_ = now;
  }
  /// A post's first vote in this round. It may answer any repeat, so it counts from the first.
  void on_vote(Instant now) {
    slowest_ = now - began_;
    voted_at_ = now;
  }

  /// The time that the other copy needs, if its votes take as long as this copy's.
  [[nodiscard]] Duration wait(Instant now, const schedule::Paths& paths) const {
    const Instant lately = now - timing_.period * 2;
    const Duration echo = paths.echo_sent + paths.echo_took > lately ? paths.echo_took : Duration();
    if (voted_at_ + slowest_ * 2 < lately) return {};
    // One long round may mean only that the voters were out of reach.
    const Duration credible = std::max({timing_.slow_retry * 2 / 5, earlier_ * 2, echo * 2});
    return std::min(slowest_, credible) * 5 / 2;
  }

 private:
  const schedule::Timing& timing_;
  Instant began_;
  Instant voted_at_;
  /// What the slowest post that has voted took in this round, and in the one before.
  Duration slowest_{};
  Duration earlier_{};
};

}  // namespace vplc::replica
