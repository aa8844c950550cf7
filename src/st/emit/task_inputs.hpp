// A program in a slow task has its own queue for each latched input that it reads, and its own
// memory of each status bit that lasts one scan. Every scan feeds them. While the program runs,
// their values stand in the place of the inputs.
#pragma once

#include "st/emit/image_plan.hpp"
#include "st/program.hpp"

namespace vplc::st {

class Diagnostics;

/// Adds those variables and statements to a checked module. Throws CompileError.
ImagePlan plan_with_task_inputs(Module& module, const CompileOptions& options,
                                Diagnostics& diagnostics);

struct SlowTask {
  std::int64_t scans = 0;
  /// The bits of the image that its program may use.
  std::set<std::pair<std::uint64_t, std::uint64_t>> ranges;
  const LongTask* long_task = nullptr;
  /// It has a SINGLE besides its interval.
  bool has_event = false;
  /// See BitsInReach.
  bool uses_pointers = false;
};

/// The module must still have its bodies.
std::vector<SlowTask> list_slow_tasks(const Module& module, const ImagePlan& plan);

}  // namespace vplc::st
