#pragma once

#include <cstdio>

#include "record/recording.hpp"

namespace vplc::record {

/// Prints what the couplers did as CSV, controller by controller, and in order of time for each
/// coupler. With `only`, just for the controller of that name. Returns lines for people on what
/// the trace lacks. Throws InputError, or std::system_error if it cannot write.
std::string print_trace(const Recording& recording, std::string_view only, std::FILE* file);

}  // namespace vplc::record
