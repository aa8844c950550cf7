// What a host knows of tasks that run in slices. Some bits of the image's first line tell it, and
// runtime/slices.h has the same.
#pragma once

#include "st/calendar.hpp"
#include "st/program.hpp"

namespace vplc::st {

inline constexpr std::uint32_t kRunFlagsAt = kReadsCalendarAt;
/// Some run has begun and not ended. A host that clears this has the next scan give them all up.
inline constexpr std::uint8_t kMidRun = 8;
/// A host sets this for one scan, in which no periodic or continuous task begins a long run.
inline constexpr std::uint8_t kWindDown = 16;
/// The last scan ran a task in part, or out of its turn.
inline constexpr std::uint8_t kRanSlice = 32;
/// In the last scan a task came due before its run had ended.
inline constexpr std::uint8_t kOverran = 64;
/// Some task has begun its first run since the start, and not ended it. No axis gets power yet.
inline constexpr std::uint8_t kMidFirstRun = 128;

inline bool has_run_flag(ByteView image, std::uint8_t flag) {
  return (image[kRunFlagsAt] & flag) != 0;
}

/// The start of a task's own part of the image.
struct TaskRecord {
  /// That its present run has had, or 0 between runs.
  std::uint32_t slices = 0;
  std::uint32_t slices_of_last_run = 0;
  /// It has come due, and has yet to begin.
  std::uint8_t is_owed = 0;
  std::uint8_t overran = 0;
};

/// The byte that a host sets to 1 for a scan that is late. Long runs then get the least work that
/// they can pause after. Nothing if no task runs in slices.
std::optional<std::uint32_t> late_mark_of(const Program& program);

/// Of the first task that overran in the last scan. No other task of a program has that number.
std::uint32_t overrun_task(const Program& program, ByteView image);
/// Empty if the program has no task of that number.
std::string task_name(const Program& program, std::uint32_t number);

}  // namespace vplc::st
