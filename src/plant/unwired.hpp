#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// A warning that names the program's variables in %I and %Q of which no byte belongs to a coupler.
/// Empty if there are none.
std::string warn_of_unwired(const Controller& controller, const st::Program& program);

}  // namespace vplc::plant
