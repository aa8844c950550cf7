#include "schedule/recovery.hpp"

#include <functional>

namespace vplc::schedule {
namespace {

/// An exchange waits for this lane, for the other, and for this one again.
constexpr int kSteps = 3;
/// Fewer may each have lost an answer.
constexpr int kScansThatShowALateField = 3;
/// A lane that is half busy works off a stall in as long again.
constexpr int kPeriodsToRecover = 2;
/// Losses that are further apart are too few to be taken for a late field.
constexpr int kPeriodsOfLoss = 10;

}  // namespace

void Recovery::note_late_answers(Duration period, Instant now) {
  if (now >= counted_until_) {
    counted_until_ = now + period / 2;
    late_scans_ = 0;
  }
  if (++late_scans_ >= kScansThatShowALateField) until_ = now + period * kPeriodsToRecover;
}

void Recovery::note_late_field(Duration period, Instant now) {
  if (now < until_) field_late_until_ = now + period * kPeriodsToRecover;
}

void Recovery::note_lost_answer(Duration period, Instant now) {
  lossy_until_ = now + period * kPeriodsOfLoss;
}

bool Recovery::may_repeat_again(const Timing& timing, Instant now) {
  if (hears_field(timing, now)) return !is_on(now);
  if (now < next_try_) return false;
  next_try_ = now + timing.frame_retry / 2;
  return true;
}

void Recovery::advance(Duration period, Instant now) {
  if (now < next_at_) return;
  std::array sorted = worst_;
  std::ranges::sort(sorted, std::greater());
  // A stall and the takeovers after it say nothing about the next scan, so two are left out.
  lag_ = kSteps * std::clamp(sorted[2] - period / 8, Duration(), period);
  overload_ = kSteps * std::clamp(sorted[sorted.size() / 2] - period / 4, Duration(), period * 2);
  std::shift_right(worst_.begin(), worst_.end(), 1);
  worst_.front() = {};
  next_at_ = now + period;
}

void Recovery::note_pass(Duration period, Instant expected, Instant now) {
  if (!has_stalled(period, expected, now)) return;
  until_ = now + period * kPeriodsToRecover;
  // It has yet to make up for so much of the last one.
  const Duration left = std::max(stall_.ended + stall_.length, now) - now;
  stall_ = {now, std::max(now - expected, left)};
}

}  // namespace vplc::schedule
