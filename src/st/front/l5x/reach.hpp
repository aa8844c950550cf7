// Which routines the tasks of an export can come to, and which its fault routines can.
#pragma once

#include "st/front/l5x/project.hpp"

namespace vplc::st::logix {

/// Whether the export is a program, a routine or some rungs, which run with no task.
bool is_part(const Project& project);
/// The name of the routine that runs of a program in such an export. It may be empty.
std::string_view target_of(const Scope& program);

/// Sets what each routine is reached by, and gives each program its number and its task.
void find_reach(Project& project);

}  // namespace vplc::st::logix
