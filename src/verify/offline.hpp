#pragma once

#include "record/recording.hpp"
#include "verify/checker.hpp"

namespace vplc::verify {

/// Checks a whole recording, on all cores. `subjects` are those of its plant. The files of a
/// recording end at slightly different times, so deadlines are not judged in the last quarter of a
/// second. Throws InputError if the recording is of another plant, or holds only windows.
Report check_recording(std::span<const Subject> subjects, const record::Recording& recording);

}  // namespace vplc::verify
