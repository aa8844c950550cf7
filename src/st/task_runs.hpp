// What a host knows of tasks that run in slices. Some bits of the image's first line tell it, and
// runtime/slices.h has the same.
#pragma once

#include <cstring>

#include "st/calendar.hpp"
#include "st/program.hpp"

namespace vplc::st {

inline constexpr std::uint32_t kRunFlagsAt = kReadsCalendarAt;
/// Some run has begun and not ended. A host that clears this has the next scan give them all up.
inline constexpr std::uint8_t kMidRun = 8;
/// A host sets this for one scan, in which no task begins a run that `can_be_held` and whose last
/// run had several slices. It stays owed.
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

/// The start of a task's own part of the image. The runtime's numbers have no alignment.
struct [[gnu::packed]] TaskRecord {
  /// That its present run has had, or 0 between runs.
  std::uint32_t slices = 0;
  std::uint32_t slices_of_last_run = 0;
  /// It has come due, and has yet to begin.
  std::uint8_t is_owed = 0;
  std::uint8_t overran = 0;
  std::uint32_t hurried = 0;
  /// Operations of its present run, and of the longest that has ended.
  std::int64_t done = 0;
  std::int64_t most_done = 0;
};

/// The record at that offset, as the next scan will take it.
inline TaskRecord record_at(ByteView image, std::uint32_t offset) {
  TaskRecord record;
  std::memcpy(&record, &image[offset], sizeof record);
  if (!has_run_flag(image, kMidRun)) record.slices = 0;
  return record;
}

struct SlicedTask {
  /// The offset of its TaskRecord.
  std::uint32_t record = 0;
  /// Its interval in scans, or 1.
  std::uint64_t every = 1;
  /// All but an event task under the rules of 0.8.
  bool can_be_held = true;
};

std::span<const SlicedTask> sliced_tasks_of(const Program& program);

struct EventTask {
  std::string name;
  /// Equal for two tasks that have the same SINGLE.
  std::string single;
  /// The offset of the BOOL that has what the last scan saw of its SINGLE.
  std::uint32_t level = 0;
  /// The bit of the image that its SINGLE is, unless that is worked out.
  std::optional<std::uint64_t> single_bit;
  /// The offset of a BOOL that gives it one run with no edge. The rules of 0.8 have none.
  std::optional<std::uint32_t> owed;
  /// The offset of its TaskRecord, if it runs in slices.
  std::optional<std::uint32_t> record;
};

std::span<const EventTask> event_tasks_of(const Program& program);

/// Completes the plan of an online change, so that it neither makes an event nor drops one.
void carry_events(const Program& from, const Program& to, CarryPlan& plan);

/// The byte that a host sets to 1 for a scan that is late. Long runs then get the least work that
/// they can pause after. Nothing if no task runs in slices.
std::optional<std::uint32_t> late_mark_of(const Program& program);

/// Of the first task that overran in the last scan. No other task of a program has that number.
std::uint32_t overrun_task(const Program& program, ByteView image);
/// Empty if the program has no task of that number.
std::string task_name(const Program& program, std::uint32_t number);

}  // namespace vplc::st
