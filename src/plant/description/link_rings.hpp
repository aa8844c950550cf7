// Controllers that would wait for each other's links for good. Release 0.7.0 deployed such rings,
// and they start by replica::Exchange::rehearse. Both can go once no plant has its rules.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// Fills in the `ring` of each controller and link.
void find_rings(Plant& plant);

/// The links of a ring, and how to mend it. Empty if there is none.
std::string describe_ring(const Plant& plant);

/// Throws InputError with that, unless the plant has the rules of 0.7.0. Reading a
/// description does not do this, since commands must go on working beside a stored ring.
void require_no_rings(const Plant& plant);

}  // namespace vplc::plant
