// The ledger's ring of ids also says what has become of each press, so that a repeat gets a true
// answer from any primary. A press counts as seen only once the scan that completed it has said so.
// So whatever drops one, such as a deploy or a restart, need do nothing.
#pragma once

#include "replica/state/image.hpp"

namespace vplc::replica {

/// The top bits of an entry of the ring. Release 0.7.0 compares them as part of the id, so they are
/// left alone at its level.
enum class PressMark : std::uint8_t { seen, pressing, stopping, unseen };
inline constexpr unsigned kPressMarkShift = 62;

constexpr std::uint64_t without_mark(std::uint64_t id) {
  return id & ((std::uint64_t{1} << kPressMarkShift) - 1);
}

bool presses_only_stops(const Request& request);
/// The ring's entry for that id, or null.
const std::uint64_t* find_write(const Ledger& ledger, std::uint64_t id);
/// What the ring gets for a new write.
std::uint64_t entry_for(const Request& request, const Ledger& ledger);
/// For a press that has entered the ring.
bool was_seen(const Request& request, const Ledger& ledger);

/// For a new press, before it enters the ring. `others_are_held`: as it came.
void mark_displaced_presses(Image& image, const Request& request, bool others_are_held);
/// After a scan whose image has presses, and which `ran` the program or did not.
void mark_ended_presses(Image& image, bool ran);

}  // namespace vplc::replica
