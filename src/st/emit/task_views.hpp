// Each slow task has its own view of the buttons, so that a press can last for one run of each
// task, however long those are. A view is a line at the end of the image, which the primary fills
// in. See st/button_readers.hpp.
#pragma once

#include "st/check/module.hpp"
#include "st/program.hpp"

namespace vplc::st {

/// From 1, or 0 for code that sees the buttons as every scan does. The slowest tasks share the last
/// view, if there are not enough. Under rules 0.8 there are none.
std::uint32_t view_of(const LongTask* task, const Module& module, const CompileOptions& options);

}  // namespace vplc::st
