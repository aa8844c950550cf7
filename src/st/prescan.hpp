#pragma once

#include <string_view>

namespace vplc::st {

/// A BOOL that only programs from Logix have. A scan that finds it FALSE begins with the prescan,
/// and gives each program a first scan. It is not retained.
inline constexpr std::string_view kPrescanned = "__Logix:Prescanned";
/// Ends the name of the FUNCTION that makes the prescan of a routine.
inline constexpr std::string_view kPrescanSuffix = " (prescan)";
/// The PROGRAM that copies the inputs of a Logix export to their tags.
inline constexpr std::string_view kLogixInputs = "__Inputs";
/// A DINT that UID raises and UIE lowers. No slice ends while it is above 0.
inline constexpr std::string_view kLogixHolds = "__Logix:Holds";
/// A BOOL that is TRUE from the start of a fault routine until that has cleared its fault.
inline constexpr std::string_view kLogixFaulted = "__Logix:Faulted";
/// The one that copies tags to their outputs, after all tasks.
inline constexpr std::string_view kLogixOutputs = "__Outputs";

}  // namespace vplc::st
