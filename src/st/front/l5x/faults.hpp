// Major faults in a project that has fault routines.
#pragma once

#include "st/front/l5x/lowering.hpp"

namespace vplc::st::logix {

/// The codes of a program's faults, which are of type 4.
inline constexpr int kOutOfRange = 20;
inline constexpr int kNegativeTimer = 34;

/// What the routine of an add-on instruction gives if a fault has ended it.
inline constexpr int kAbandoned = -2;

/// Runs the fault routines, and gives whether they have cleared the fault.
inline constexpr std::string_view kFault = "__Fault";

/// The controller's record of its last major fault, and its counts of faults.
const Tag& fault_log(Project& project);
/// The FUNCTION of the name `kFault`.
syntax::Pou fault_function(Project& project);

}  // namespace vplc::st::logix
