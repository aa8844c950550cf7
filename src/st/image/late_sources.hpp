#pragma once

#include "st/check/module.hpp"
#include "st/program.hpp"

namespace vplc::st {

struct LateSource {
  Region region;
  /// The only value that is worked out from this read. Empty if others may be.
  Region reader;
};

/// The globals and variables of PROGRAMs that the start code (see check/start.cpp) both works out
/// and reads. Instances are left out, since that code always sets them up before their values.
std::vector<LateSource> find_late_sources(const Module& module);

}  // namespace vplc::st
