// What a host needs to know of a program's tasks, in the terms of its image.
#pragma once

#include "st/emit/emitter.hpp"
#include "st/task_runs.hpp"

namespace vplc::st {

std::vector<SlicedTask> list_sliced_tasks(const EmittedProgram& emitted, Level rules);
std::vector<EventTask> list_event_tasks(const Module& module, const ImagePlan& plan,
                                        const EmittedProgram& emitted);

}  // namespace vplc::st
