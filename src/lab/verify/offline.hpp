#pragma once

#include "lab/verify/call_log.hpp"
#include "lab/verify/checker.hpp"
#include "lab/verify/drill_record.hpp"
#include "record/recording.hpp"

namespace vplc::verify {

/// What happened in a run that its hosts and fields did not record.
struct Circumstances {
  /// When measuring began, since 1970. Deadlines before that are excused, as the plant's start-up.
  std::optional<Duration> measured_from;
  /// Their times count from the start of measuring, or else of the recording, as Instant{}.
  std::vector<Fault> faults;
  std::vector<ClientCall> calls;
  /// If it is given, times since 1970 are by its clock, and not by each machine's own calendar.
  std::optional<DrillRecord> drill;
};

/// All that the folders themselves tell. `plant` is the recording's, and must outlive the result.
Circumstances circumstances_in(const plant::Plant& plant,
                               std::span<const std::filesystem::path> folders);

/// Checks a whole recording, on all cores. `subjects` are those of its plant. The files of a
/// recording end at slightly different times, so deadlines are not judged in the last quarter of a
/// second. Throws InputError if the recording is of another plant, holds only windows, or does not
/// cover `measured_from`.
Report check_recording(std::span<const Subject> subjects, const record::Recording& recording,
                       const Circumstances& circumstances = {});

}  // namespace vplc::verify
