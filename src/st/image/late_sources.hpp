#pragma once

#include "st/check/module.hpp"
#include "st/program.hpp"

namespace vplc::st {

/// The globals and variables of PROGRAMs that the start code (see check/start.cpp) both works out
/// and reads. Instances are left out, since that code always sets them up before their values.
std::vector<Region> find_late_sources(const Module& module);

}  // namespace vplc::st
