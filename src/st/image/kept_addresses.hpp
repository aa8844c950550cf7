// An address that code keeps in an integer cannot follow its variable when that moves.
#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// Sets `holds_address` of each variable and member that an address may reach as a number. Returns
/// whether one may stay there from one scan to the next.
bool find_kept_addresses(const Module& module);

/// Whether a retained part of the variable is such an integer.
bool retains_address(const Variable& variable, bool is_retained);

}  // namespace vplc::st
