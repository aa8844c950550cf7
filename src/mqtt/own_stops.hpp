// A start is refused if a stop came after it. But one that waits behind its own client's stop was
// meant to follow that, so that stop does not refuse it. That is right only if no other client's
// stop came before that one. opcua/src/own-stops.js has the same rule.
#pragma once

#include <algorithm>
#include <deque>

#include "client/reply.hpp"

namespace vplc::mqtt {

/// The stops that one queue has made at one controller.
class OwnStops {
 public:
  /// Takes the answer to a write that had a stop and is done.
  void note(const client::Reply& reply, Instant now) {
    if (!reply.stop) return;
    made_.push_back({reply.stop->mark, reply.stop->follows, now - reply.stop->age});
    if (made_.size() <= kRemembered) return;
    const Made oldest = made_.front();
    if (follows_another(oldest)) forgotten_ = std::max(forgotten_, oldest.follows_by);
    made_.pop_front();
    for (Made& each : made_) {
      if (each.follows == oldest.mark) each.follows_by = Instant::min();
    }
  }

  /// The mark of the stop that a write which came at that time may follow.
  [[nodiscard]] std::optional<std::uint32_t> mark_for(Instant came) const {
    const auto hides_another = [&](const Made& each) {
      return each.follows_by >= came && follows_another(each);
    };
    if (forgotten_ >= came || std::ranges::any_of(made_, hides_another)) return std::nullopt;
    const auto latest = std::find_if(made_.rbegin(), made_.rend(), [&](const Made& each) {
      return std::ranges::count(made_, each.mark, &Made::follows) == 0;
    });
    return latest != made_.rend() ? std::optional(latest->mark) : std::nullopt;
  }

 private:
  /// Stops are sent side by side, so their answers come in any order.
  static constexpr std::size_t kRemembered = 64;

  struct Made {
    std::uint32_t mark = 0;
    /// The stop before it, which had been made by that time.
    std::uint32_t follows = 0;
    Instant follows_by;
  };

  [[nodiscard]] bool follows_another(const Made& stop) const {
    return std::ranges::count(made_, stop.follows, &Made::mark) == 0;
  }

  std::deque<Made> made_;
  /// The latest stop of another client that came before one which is no longer remembered.
  Instant forgotten_ = Instant::min();
};

}  // namespace vplc::mqtt
