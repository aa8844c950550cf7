#include "host/call.hpp"

#include <cerrno>

#include "os/clock.hpp"

namespace vplc::host {

Call::Call() {
  sem_init(&finished_, 0, 0);
}

Call::~Call() {
  sem_destroy(&finished_);
}

void Call::finish(replica::Outcome outcome) noexcept {
  outcome_ = outcome;
  finished_at_ = os::calendar_now();
  sem_post(&finished_);
  released_ = true;
}

replica::Outcome Call::wait() {
  constexpr Duration kGrace = std::chrono::milliseconds(250);
  const timespec until = os::to_timespec(deadline.time_since_epoch() + kGrace);
  while (sem_clockwait(&finished_, CLOCK_MONOTONIC, &until) != 0) {
    if (errno != EINTR) return replica::Outcome::timed_out;
  }
  return outcome_;
}

}  // namespace vplc::host
