#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// The names of the enumerations that choose elements by way of an integer or a reference, so that
/// no array is known to be `indexed_by` them. Also sets `may_go_by_names` of the arrays.
std::map<std::string, const Type*> find_loose_indexes(const Module& module);

}  // namespace vplc::st
