// Turns one stored number into another. A change of program does that between two scans, for each
// element of an array, so each pair of types has code of its own.
#pragma once

#include "st/carry_plan.hpp"
#include "st/types/type.hpp"

namespace vplc::st {

/// For two types that are both numbers. An integer is rounded and clamped to `range`, or if it
/// `keeps_bits`, gets the low bits of the old one.
CarryPlan::Conversion fit_number(const Type& source, const Type& target,
                                 std::pair<Integer, Integer> range, bool keeps_bits);

/// For two integer types. A number that `numbers` lacks stays, and one that has no new number there
/// is not carried.
CarryPlan::Conversion renumber(const Type& source, const Type& target,
                               const std::map<Integer, std::optional<Integer>>& numbers);

}  // namespace vplc::st
