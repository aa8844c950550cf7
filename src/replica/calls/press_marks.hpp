// The ledger's ring of ids also says what has become of each press, so that a repeat gets a true
// answer from any primary.
#pragma once

#include "replica/state/image.hpp"

namespace vplc::replica {

/// The top bits of an entry of the ring. A write that presses nothing is `seen`.
enum class PressMark : std::uint8_t { seen, pressing, stopping, unseen };
inline constexpr unsigned kPressMarkShift = 62;

constexpr std::uint64_t without_mark(std::uint64_t id) {
  return id & ((std::uint64_t{1} << kPressMarkShift) - 1);
}

constexpr std::uint64_t with_mark(std::uint64_t id, PressMark mark) {
  return without_mark(id) | static_cast<std::uint64_t>(mark) << kPressMarkShift;
}

constexpr PressMark mark_in(std::uint64_t entry) {
  return static_cast<PressMark>(entry >> kPressMarkShift);
}

/// The ring's entry for that id, or null.
inline const std::uint64_t* find_write(const Ledger& ledger, std::uint64_t id) {
  const auto* const found = std::ranges::find(ledger.writes, without_mark(id), without_mark);
  return found != ledger.writes.end() ? found : nullptr;
}

}  // namespace vplc::replica
