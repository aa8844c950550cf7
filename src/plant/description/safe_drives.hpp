#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// Names the first axis whose drive would not make a quick stop in a trip, or that could not tell
/// that its inputs are old. Empty if there is none.
std::string find_unsafe_drive(const Controller& controller, const st::Program& program);

}  // namespace vplc::plant
