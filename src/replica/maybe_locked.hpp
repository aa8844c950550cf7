#pragma once

#include "replica/activity.hpp"

namespace vplc::replica {

/// Those of `couplers` that look locked, though in too few samples for this primary to be sure.
inline CouplerSet maybe_locked(const Activity& activity, const CouplerSet& couplers) {
  CouplerSet found = 0;
  for (const std::size_t coupler : Bits(couplers & ~activity.locked_couplers)) {
    if (activity.safe_samples[coupler] > 0) found |= only(coupler);
  }
  return found;
}

}  // namespace vplc::replica
