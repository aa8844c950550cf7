// A host that joins a controller knows of no run, just as the hosts of a new controller do. If only
// one of the old hosts stays, the loss of its disk would make the next start a first run.
#pragma once

#include <set>

#include "plant/plant.hpp"

namespace vplc::deploy {

/// The controllers of both plants that lose a host, and keep exactly one of those that they had.
std::set<std::string> left_on_one_disk(const plant::Plant& before, const plant::Plant& after);

}  // namespace vplc::deploy
