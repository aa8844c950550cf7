// Runs the code that completes the initial image (see check/start.cpp), and watches what it writes.
#pragma once

#include <map>

#include "st/runtime/native_code.hpp"

namespace vplc::st {

/// An instance, by its offset and size, and the variables outside it that its set-up wrote, by
/// their offsets and sizes. An instance that wrote none is left out.
using OutsideWrites =
    std::map<std::pair<std::uint32_t, std::uint32_t>, std::map<std::uint32_t, std::uint32_t>>;

struct SetUp {
  std::uint64_t outcome = 0;  ///< As that of a scan.
  OutsideWrites writes;
};

/// The variables of calls lie from `scratch` on.
SetUp set_up(const NativeCode& code, ByteSpan image, std::uint32_t scratch);

}  // namespace vplc::st
