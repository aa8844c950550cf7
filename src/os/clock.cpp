#include "os/clock.hpp"

#include <cerrno>

namespace vplc::os {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Duration thread_cpu_time() {
  return read_clock(CLOCK_THREAD_CPUTIME_ID);
}

Duration process_cpu_time() {
  return read_clock(CLOCK_PROCESS_CPUTIME_ID);
}

timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {seconds.count(), (duration - seconds).count()};
}

void sleep_until(Instant deadline) {
  const timespec until = to_timespec(deadline.time_since_epoch());
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr) == EINTR) {
  }
}

Instant CalendarOffset::refresh() {
  // A reading that was interrupted can confirm the offset, but is too vague to replace it.
  constexpr Duration kTight = std::chrono::microseconds(2);
  constexpr int kAttempts = 8;
  for (int attempt = 1;; ++attempt) {
    const Instant before = now();
    const Duration calendar = calendar_now();
    const Instant after = now();
    const Instant converted(calendar - offset_);
    if (converted >= before && converted <= after) return after;
    if (after - before > kTight && attempt < kAttempts) continue;
    set(calendar - (before + (after - before) / 2).time_since_epoch(), after);
    return after;
  }
}

void CalendarOffset::set(Duration offset, Instant present) {
  // A mere correction must not make it forget a step.
  constexpr Duration kLeastStep = std::chrono::microseconds(50);
  if (offset_ != Duration() && std::chrono::abs(offset - offset_) >= kLeastStep) {
    former_offset_ = offset_;
    step_noticed_at_ = present;
  }
  offset_ = offset;
}

}  // namespace vplc::os
