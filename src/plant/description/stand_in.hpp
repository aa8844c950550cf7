// An earlier release may have stored or recorded a program that this one refuses. A stand-in takes
// its place, so that the other controllers can go on. It has no variables, and must never be
// started.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// As `load_programs`, with a stand-in for each controller that it refuses. So too for each whose
/// code this machine cannot build, unless that is all of them.
std::vector<Loaded> load_with_stand_ins(const Plant& plant,
                                        const std::vector<std::uint32_t>& controllers);

/// The same, but with no such exception. A host must serve even then, or no deploy could mend it.
std::vector<Loaded> load_for_start(const Plant& plant,
                                   const std::vector<std::uint32_t>& controllers);

/// Why this is a stand-in, or nothing if it is not.
std::optional<std::string> refusal_of(const Loaded& loaded);

}  // namespace vplc::plant
