// Panels may reach one value at several addresses: as a coil and as a register, or as a word and as
// one of its bits. Their writes are ordered by address, so each counts at all of those.
#pragma once

#include "api/seat/visit.hpp"

namespace vplc::api {

/// For a panel's write of `patches`: the addresses that it changes without naming them, numbered as
/// replica::PanelCommand::written.
std::vector<Region> aliases_of(const SeatVisit& visit, ByteView patches);

}  // namespace vplc::api
