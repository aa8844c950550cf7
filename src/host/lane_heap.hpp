// The memory that a lane touches before it starts. A new copy is a hundred pages, and the faults
// for a dead host's copies would hold up the spare's own scans for periods. See
// journal/late-claims.md.
#pragma once

#include <algorithm>
#include <map>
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
  // A copy takes a little less than 4.5 times its ledger and image, and so much besides.
  constexpr std::size_t kPerCopy = 24 << 10;
  return kPerCopy + (replica::kLedgerBytes + spec.initial_image->size()) * 9 / 2;
}

/// Enough for the hurried seats' usual copies, for those that deaths may add, and for any one more.
/// Any spare may be given a dead host's copy, and keeps that for ten seconds after its return. So
/// there is room for all that any two hosts had, and for a rack's at their first spares.
inline std::size_t heap_for_copies(std::span<const replica::Spec> specs) {
  std::size_t usual = 0;
  std::size_t as_spare = 0;
  std::size_t as_first_spare = 0;
  std::size_t largest = 0;
  std::map<std::uint32_t, std::size_t> by_dead_host;
  for (const replica::Spec& spec : specs) {
    const std::size_t bytes = heap_for_copy(spec);
    largest = std::max(largest, bytes);
    if (!is_hurried(spec)) continue;
    const replica::SeatPlace& own = spec.seats[spec.seat];
    (own.usual ? usual : as_spare) += bytes;
    if (own.usual) continue;
    if (own.rank <= std::ranges::count_if(spec.seats, &replica::SeatPlace::usual))
      as_first_spare += bytes;
    for (const replica::SeatPlace& place : spec.seats)
      by_dead_host[place.host] += place.usual ? bytes : 0;
  }
  std::size_t most = 0;
  std::size_t next = 0;
  for (const auto& [host, bytes] : by_dead_host) {
    next = std::max(next, std::min(most, bytes));
    most = std::max(most, bytes);
  }
  return usual + std::clamp(most + next, as_first_spare, as_spare) + largest;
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
