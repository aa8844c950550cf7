// What a shared machine does to a whole plant. None of it is a fault that excuses a deadline.
#pragma once

#include "lab/sim/world.hpp"

namespace vplc::sim {

/// Begins now, and is over within 25 of the plant's shortest periods.
using Disturbance = void (*)(World& world, Duration period);

/// From now on and for so long, each CPU loses that `share` of its time, 0.15 to 1.5 periods at
/// once.
void steal(World& world, double share, Duration length);

/// Throws InputError if there is none of that name.
Disturbance disturbance_named(std::string_view name);

}  // namespace vplc::sim
