// How long after the frames were due a primary waits for their answers, before it sends them in
// its standby's place. That is how late the outputs are when the standby dies, so it is as short as
// the answers allow. journal/second-sender.md compares this with two senders of every frame.
#pragma once

#include "schedule/timing.hpp"

namespace vplc::schedule {

class Cover {
 public:
  /// A segment's first answer came so long after the frames were due.
  void note_answer(const Timing& timing, Duration delay) {
    slowest_ = std::max(slowest_, std::clamp(delay, Duration(1), timing.frame_retry / 2));
  }
  /// A standby that is only slow must not be overtaken in every scan.
  void note_repeat(const Timing& timing) { note_answer(timing, timing.frame_retry); }

  /// Call once for a scan.
  Duration next_wait(const Timing& timing) {
    if (slowest_ == Duration()) return timing.frame_retry;
    const Duration wait = std::clamp(2 * slowest_, timing.period / 20, timing.frame_retry);
    slowest_ -= slowest_ / timing.scans_in(400ms, 16);
    return wait;
  }

 private:
  /// Of late. 0 before the first answer.
  Duration slowest_{};
};

}  // namespace vplc::schedule
