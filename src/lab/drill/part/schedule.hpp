// The faults of a drill on several machines. Each machine works out the same from the same options,
// so none waits for the plant or for another machine.
#pragma once

#include "lab/drill/drill.hpp"

namespace vplc::drill {

/// In order of time. The random ones get equal shares of the duration. Throws InputError.
std::vector<PlannedFault> make_schedule(const plant::Plant& plant, const Options& options,
                                        std::uint32_t overlaps);

/// As "  12.500 s  kill host03 for 4s".
std::string describe(const PlannedFault& fault);

}  // namespace vplc::drill
