#pragma once

#include "client/status.hpp"

namespace vplc::deploy {

/// Why the other hosts that are in service cannot take over this one's copies. Nothing if they can.
std::optional<std::string> objection_to_draining(const plant::Plant& plant,
                                                 const client::PlantStatus& status,
                                                 std::uint32_t host);

/// Whether the only objection is that other hosts were cut off from couplers when last tested.
bool only_cuts_forbid_draining(const plant::Plant& plant, client::PlantStatus status,
                               std::uint32_t host);

/// The controllers with a seat there that have a running copy, and lack the standby that they want.
std::vector<std::string> unprotected_beside(const plant::Plant& plant,
                                            const client::PlantStatus& status, std::uint32_t host);

}  // namespace vplc::deploy
