#pragma once

#include "controller/context.hpp"

namespace vplc::controller {

/// How long a copy waits for a late partner before it claims: until `earliest`, and on to `latest`
/// if a claim looks like a mistake.
struct Patience {
  Instant earliest = kNever;
  Instant latest = Instant::min();

  /// A partner whose lane is still heard is only behind.
  [[nodiscard]] Instant ends(const Context& context, SeatIndex partner) const {
    if (latest <= earliest || partner == wire::kNoSeat) return earliest;
    return std::clamp(context.heard_from(partner) + context.timing.suspicion, earliest, latest);
  }

  /// A host that has lost all the others lets its partner win, since that one can find a standby.
  bool has_ended(const Context& context, SeatIndex partner, Instant drained) {
    if (drained < ends(context, partner)) return false;
    if (drained >= latest || partner == wire::kNoSeat || !context.seems_cut_off(partner, drained)) {
      return true;
    }
    earliest = latest;
    return false;
  }
};

}  // namespace vplc::controller
