// Who does what for one scan, and when. Every copy works it out alike, so the frames have one
// sender at a time: the first standby, then the primary, then the second standby. None of these
// times bears on safety.
#pragma once

#include "schedule/timing.hpp"

namespace vplc::schedule {

/// For the scan that a copy holds, and the one after it.
struct Timetable {
  /// The first standby sends the held scan's frames. The primary does up to a `Timing::frame_retry`
  /// later (cover.hpp), to segments that have not answered.
  Instant outputs;
  /// A copy that has been heard since then has taken its turn at that.
  Instant turns_taken;
  /// If neither has, the second standby sends them by then, provided that the next record is
  /// overdue.
  Instant second_sends;
  /// Frames that leave any later miss a default watchdog.
  Instant last_frames;
  /// The next scan can wait for its inputs until then, and still have its outputs on time.
  Instant last_scan;
  /// A new primary whose first scan starts by then has its outputs hardly late.
  Instant takeover;
  /// A claim that begins any later misses a default watchdog.
  Instant last_claim;
};

/// The next scan is `due`, and takes up to `scan`. Its record usually waits `wait` for other scans.
inline Timetable timetable(const Timing& timing, Instant due, Duration wait, Duration scan) {
  const Instant next_outputs = due + timing.lead;
  return {.outputs = next_outputs - timing.period + wait,
          .turns_taken = next_outputs - timing.period + timing.frame_retry * 3 / 2,
          .second_sends = next_outputs - timing.frame_retry * 3 / 4,
          .last_frames = next_outputs - timing.frame_retry / 4,
          .last_scan = std::max(due, next_outputs - scan - timing.frame_retry / 4),
          .takeover = next_outputs + timing.frame_retry - scan,
          .last_claim = next_outputs + timing.period - timing.frame_retry - scan};
}

/// A time in which a lane did not run.
struct Stall {
  Instant ended = Instant::min();
  Duration length{};

  /// No haste can save most of the outputs that it held up.
  [[nodiscard]] bool is_long(Duration period) const { return length > period * 7 / 4; }
};

/// Whether a lane that should have run by `expected` has stood still.
inline bool has_stalled(Duration period, Instant expected, Instant now) {
  return expected < now - period * 7 / 20;
}

/// The earliest time after a lane's own stall for a step that takes another machine for failed.
/// What held the lane up may have done the same to that machine, which needs as long again for its
/// backlog. A step that can still be taken by its `last_call` waits less.
inline Instant after_stall(const Timing& timing, const Stall& stall, Instant last_call) {
  const Instant soonest = stall.ended + timing.frame_retry;
  const Instant at_ease =
      stall.ended + std::clamp(stall.length, timing.period / 2, timing.period * 3 / 2);
  if (soonest > last_call) return at_ease;
  const Instant usual = stall.ended + timing.frame_retry * 2;
  return std::min(last_call, std::clamp(last_call - timing.period / 2, usual, at_ease));
}

/// The same for sending frames in another copy's place. That fences nobody, so while it can save
/// the outputs it leaves room for the lane's other work.
inline Instant frames_after_stall(const Timing& timing, const Stall& stall, Instant last_frames) {
  const Instant time = after_stall(timing, stall, last_frames);
  return stall.ended < last_frames ? std::min(time, last_frames - timing.period * 3 / 10) : time;
}

/// When to do what fell due in a long stall, and is too late for the watchdog. All at once, the
/// most overdue would wait for the rest at every step. So it keeps its order, and half of its
/// spacing.
inline Instant replayed(Instant due, Duration period, const Stall& stall) {
  const Instant began = stall.ended - stall.length;
  return stall.ended + (std::clamp(due, began, began + period) - began) / 2;
}

}  // namespace vplc::schedule
