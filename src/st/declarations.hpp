#pragma once

#include "st/check/module.hpp"
#include "st/program.hpp"

namespace vplc::st {

/// What the program declares, without the bodies of its units. Empty for one that is not compiled.
const Module& declarations_of(const Program& program);
/// Those that it was compiled by.
Level rules_of(const Program& program);

}  // namespace vplc::st
