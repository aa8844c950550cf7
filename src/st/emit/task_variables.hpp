// Which variables of a sliced task a restart may take back to the start of its run.
#pragma once

#include "st/emit/image_plan.hpp"

namespace vplc::st {

struct TaskVariables {
  /// The retained ones that it may assign, and that no other task uses.
  std::vector<Region> kept;
  /// Those that other tasks use too. Inputs and outputs are left out, since a run has its own.
  std::vector<Region> shared;
};

/// Nothing is `kept` in a Logix program, whose tags keep half a scan as they do in a real
/// controller. Nor is anything if a pointer hides what the tasks share, or if it would take long.
TaskVariables variables_of(const LongTask& task, const Module& module, const ImagePlan& plan);

}  // namespace vplc::st
