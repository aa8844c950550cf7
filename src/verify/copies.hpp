#pragma once

#include <vector>

#include "controller/observer.hpp"

namespace vplc::verify {

/// On which hosts a controller's copies were, over time. Calls may be a little out of order.
class Copies {
 public:
  /// A coupler applied a scan that these hosts had. For a flagged frame, both are its owner.
  void released(Instant time, std::uint32_t owner, std::uint32_t holder);
  /// Between two frames, only the hosts know of a move.
  void reached(Instant time, controller::Milestone milestone, std::uint32_t host);

  /// Whether, at some moment of that time, no other host may have had a copy.
  [[nodiscard]] bool were_all_on(std::span<const std::uint32_t> hosts, Instant from,
                                 Instant until) const;

 private:
  /// When a part passed to another host, or to none.
  using Moves = std::vector<std::pair<Instant, std::optional<std::uint32_t>>>;

  Moves owners_;
  Moves holders_by_frames_;
  Moves holders_by_hosts_;
  /// Couplers have promised it an epoch, which shuts out its partner, and it has no standby yet.
  Moves claimants_;
};

}  // namespace vplc::verify
