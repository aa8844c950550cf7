// Tells a field that is silent or late for a whole lane from one segment that lost a datagram. Only
// the latter is helped by repeats. journal/lag.md has the measurements.
#pragma once

#include "schedule/timing.hpp"

namespace vplc::schedule {

class FieldPace {
 public:
  void note_answer(Instant arrived) { heard_at_ = arrived; }

  /// A scan's frames were repeated, though the first had arrived. Call once for a scan.
  void note_needless_repeat(const Timing& timing, Instant now) {
    if (now >= counted_until_) {
      counted_until_ = now + timing.period / 2;
      needless_ = 0;
    }
    if (++needless_ >= kScansThatShowIt) late_until_ = now + timing.period * 2;
  }

  [[nodiscard]] bool is_late(Instant now) const { return now < late_until_; }

  /// Whether to repeat frames that were last repeated at `before`. While no segment answers, one
  /// controller at a time finds out for all when they do again.
  bool may_repeat_again(const Timing& timing, Instant before, Instant now) {
    if (heard_at_ > before) return true;
    if (now < next_try_) return false;
    next_try_ = now + timing.frame_retry / 2;
    return true;
  }

 private:
  static constexpr int kScansThatShowIt = 3;

  Instant heard_at_ = Instant::min();
  Instant next_try_ = Instant::min();
  Instant counted_until_ = Instant::min();
  Instant late_until_ = Instant::min();
  int needless_ = 0;
};

}  // namespace vplc::schedule
