#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// Each VAR_IN_OUT that a method may use between two calls of its block, as BLOCK.NAME.
std::set<std::string> find_lasting_in_outs(const Module& module);

}  // namespace vplc::st
