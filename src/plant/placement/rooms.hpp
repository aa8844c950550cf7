// Plants that are to outlive a room, which the description gives as a rack.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

bool has_witness(const Plant& plant);

/// Turns the hosts that a controller might have, best first, into those that it gets. In a plant
/// with a witness that is one witness, last, and so few in each rack that the others are a majority
/// with it. Hosts that the description names all stay.
void seat_witness(const Plant& plant, const Controller& controller,
                  std::vector<std::uint32_t>& hosts);

/// Ranks the four hosts of a controller with stock devices and two standbys so that the last, its
/// tie-breaker, has a rack of its own if any can. Otherwise three would have to vote in each scan.
void set_tie_breaker_apart(const Plant& plant, const Controller& controller,
                           std::vector<std::uint32_t>& hosts);

/// For each rack of several hosts, a sentence that names the controllers which its loss can stop.
std::vector<std::string> losses_of_racks(const Plant& plant);

}  // namespace vplc::plant
