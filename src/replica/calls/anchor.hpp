// An anchor names one entry of the ledger's ring of ids. While the ring still has that entry, it
// has every id that entered later.
#pragma once

#include "replica/calls/press_marks.hpp"

namespace vplc::replica {

/// The anchor lies so far behind the newest id, because a takeover may undo the newest scan.
inline constexpr std::size_t kAnchorDepth = 64;

/// With its slot, since a forgotten id may enter again, and an unused slot has none. With the
/// birth, or an unused slot would be the same in a controller that has begun anew.
inline std::uint64_t anchor_at(const Ledger& ledger, std::size_t slot) {
  constexpr std::uint64_t kSpread = 0x9e3779b97f4a7c15;
  return ledger.writes[slot] ^ (slot * kSpread) ^ ledger.birth;
}

inline std::uint64_t anchor_of(const Ledger& ledger) {
  return anchor_at(ledger,
                   (ledger.write_count + kRememberedWrites - kAnchorDepth) % kRememberedWrites);
}

inline bool has_anchor(const Ledger& ledger, std::uint64_t anchor) {
  for (std::size_t slot = 0; slot < kRememberedWrites; ++slot) {
    if (without_mark(anchor_at(ledger, slot)) == without_mark(anchor)) return true;
  }
  return false;
}

}  // namespace vplc::replica
