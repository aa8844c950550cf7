#pragma once

#include <cstdio>

#include "record/recording.hpp"

namespace vplc::record {

/// Prints what the couplers did as CSV, controller by controller, and in order of time for each
/// coupler. With `only`, just for the controller of that name. Returns in how many places the
/// recording lacks events. Throws InputError, or std::system_error if it cannot write.
std::uint64_t print_trace(const Recording& recording, std::string_view only, std::FILE* file);

}  // namespace vplc::record
