// What a lane knows of trouble that it may share with everybody. While it recovers, silence says
// little about a partner or a datagram, and every repeat is more work for a plant that has too
// much. Nothing here bears on safety. journal/recovery.md has the measurements.
#pragma once

#include <algorithm>
#include <array>

#include "schedule/timetable.hpp"

namespace vplc::schedule {

/// Each `period` is the lane's shortest.
class Recovery {
 public:
  /// Something took `time` that a round of scans is the only excuse for: the lane's getting to a
  /// datagram or a timer, or the quicker of two standbys' acknowledgements.
  void note_wait(Duration time) { worst_.front() = std::max(worst_.front(), time); }
  void note_answer(Instant arrived) { field_heard_ = arrived; }
  /// A scan's frames had arrived, but their answers were late. Call once for a scan.
  void note_late_answers(Duration period, Instant now);
  /// A frame and its repeat have both been answered, which proves that.
  void note_late_field(Duration period, Instant now);
  /// What had seemed a late answer was a lost one.
  void note_lost_answer(Duration period, Instant now);
  [[nodiscard]] bool loses_answers(Instant now) const { return now < lossy_until_; }
  /// Call in each pass that has work to do.
  void advance(Duration period, Instant now);
  /// Call in every pass. The lane should have got to it by `expected`.
  void note_pass(Duration period, Instant expected, Instant now);

  /// Whether frames or a claim may be repeated a second or third time. While no segment answers,
  /// one controller at a time finds out for all when they do again.
  bool may_repeat_again(const Timing& timing, Instant now);

  /// Other segments have answered in time since a scan's frames left. They may all share one round.
  /// One that is still silent has then more likely lost its frames.
  [[nodiscard]] bool field_is_prompt(const Timing& timing, Instant now) const {
    return field_heard_ > now - timing.frame_retry * 4 - lag_ &&
           (loses_answers(now) || now >= field_late_until_);
  }
  [[nodiscard]] bool hears_field(const Timing& timing, Instant now) const {
    return field_heard_ > now - timing.frame_retry * 2 - lag_;
  }
  [[nodiscard]] bool is_on(Instant now) const { return now < until_ || lag_ > Duration(); }
  /// The lane has stalled lately, so it is likely to again.
  [[nodiscard]] bool is_unsteady(Instant now) const { return stall_.ended > now - 1min; }
  [[nodiscard]] const Stall& last_stall() const { return stall_; }
  /// How much longer than usual an exchange with another machine takes.
  [[nodiscard]] Duration lag() const { return lag_; }
  /// What this lane would need in most periods. It is no use to hurry for a deadline that is less.
  [[nodiscard]] Duration overload() const { return overload_; }

 private:
  /// For each of the last few periods, newest first.
  std::array<Duration, 8> worst_{};
  Duration lag_{};
  Duration overload_{};
  Instant next_at_ = Instant::min();
  Instant until_ = Instant::min();
  Instant field_late_until_ = Instant::min();
  Instant lossy_until_ = Instant::min();
  Stall stall_;
  Instant counted_until_ = Instant::min();
  Instant field_heard_ = Instant::min();
  Instant next_try_ = Instant::min();
  int late_scans_ = 0;
};

}  // namespace vplc::schedule
