// The memory that a lane touches before it starts. A new copy is a hundred pages, and the faults
// for a dead host's copies would hold up the spare's own scans for periods. See
// journal/late-claims.md.
#pragma once

#include <algorithm>
#include <span>

#include "base/raw_bytes.hpp"
#include "replica/spec.hpp"
#include "replica/state/ledger.hpp"

namespace vplc::host {

/// Its period leaves no time for page faults.
inline bool is_hurried(const replica::Spec& spec) {
  return spec.period < std::chrono::milliseconds(50);
}

inline std::size_t heap_for_copy(const replica::Spec& spec) {
  // A copy takes a little less than this many times its ledger and image, and so much besides.
  constexpr std::size_t kPerStateByte = 5;
  constexpr std::size_t kPerCopy = 24 << 10;
  return kPerCopy + kPerStateByte * (replica::kLedgerBytes + spec.initial_image->size());
}

/// Enough for a copy at every hurried seat, since any spare may be given one, and for any one more.
inline std::size_t heap_for_copies(std::span<const replica::Spec> specs) {
  std::size_t hurried = 0;
  std::size_t largest = 0;
  for (const replica::Spec& spec : specs) {
    const std::size_t bytes = heap_for_copy(spec);
    if (is_hurried(spec)) hurried += bytes;
    largest = std::max(largest, bytes);
  }
  return largest + hurried;
}

/// Maps so much more of the calling thread's heap, and touches next to none of it. To grow a heap
/// takes the lock of the address space, which a thread that is short of CPU can hold for a long
/// time.
inline void map_heap(std::size_t bytes) {
  // Under the size from which `malloc` maps a block apart.
  constexpr std::size_t kPieceBytes = 1U << 20;
  std::vector<RawBytes> pieces;
  for (std::size_t mapped = 0; mapped < bytes; mapped += kPieceBytes)
    pieces.emplace_back(kPieceBytes);
}

}  // namespace vplc::host
