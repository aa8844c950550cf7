// The memory that a lane touches before it starts. A new copy is a hundred pages, and the faults
// for a dead host's copies would hold up the spare's own scans for periods. See
// journal/late-claims.md.
#pragma once

#include <algorithm>
#include <span>

#include "replica/spec.hpp"
#include "replica/state/ledger.hpp"

namespace vplc::host {

/// Its period leaves no time for page faults.
inline bool is_hurried(const replica::Spec& spec) {
  return spec.period < std::chrono::milliseconds(50);
}

/// Enough for a copy at every hurried seat, since any spare may be given one, and for any one more.
inline std::size_t heap_for_copies(std::span<const replica::Spec> specs) {
  // A copy takes a little less than this many times its ledger and image, and so much besides.
  constexpr std::size_t kPerStateByte = 5;
  constexpr std::size_t kPerCopy = 24 << 10;
  std::size_t hurried = 0;
  std::size_t largest = 0;
  for (const replica::Spec& spec : specs) {
    const std::size_t bytes =
        kPerCopy + kPerStateByte * (replica::kLedgerBytes + spec.initial_image->size());
    if (is_hurried(spec)) hurried += bytes;
    largest = std::max(largest, bytes);
  }
  return largest + hurried;
}

}  // namespace vplc::host
