// The bytes of which a task that runs in slices has a version of its own.
#pragma once

#include "st/emit/image_plan.hpp"

namespace vplc::st {

/// As `io_span` in runtime/slices.h.
struct IoSpan {
  Region region;
  std::uint8_t bits = UINT8_MAX;
  bool is_output = false;
  std::uint32_t width = 0;
};

/// All of %I and %Q, with their copies in wired members and Logix tags. Logix's status flags count
/// as inputs, since each task has its own. Spans may overlap. A number has a `width` unless the
/// program uses it as separate bits: a run then changes only those that it has assigned.
std::vector<IoSpan> list_io_spans(const Module& module, const ImagePlan& plan, Level rules);

}  // namespace vplc::st
