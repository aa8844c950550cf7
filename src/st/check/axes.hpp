// Each instance of AXIS_REF is an axis, which every scan advances whether or not code names it.
#pragma once

#include "base/level.hpp"
#include "base/time.hpp"
#include "st/check/module.hpp"

namespace vplc::st {

/// Of a place whose indexes are constant.
std::string name_of_place(const Expression& place);

/// Puts the axes' own calls around the tasks. Call it once `module.wires` is known.
void connect_axes(Module& module, Level rules, Duration period, Diagnostics& diagnostics);

/// An axis that was overwritten would jump, and orders to a copy would move nothing.
void refuse_copy_of_axes(const Type& type, Position position);

}  // namespace vplc::st
