#pragma once

#include <semaphore.h>

#include <cerrno>

#include "os/clock.hpp"

namespace vplc::os {

/// Unlike a condition variable, it never makes the thread that posts wait for one that waits.
class Semaphore {
 public:
  Semaphore() { sem_init(&count_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&count_); }

  void post() noexcept { sem_post(&count_); }
  bool try_wait() { return sem_trywait(&count_) == 0; }
  /// False if nothing was posted by then.
  bool wait_until(Instant time) {
    const timespec until = to_timespec(time.time_since_epoch());
    while (sem_clockwait(&count_, CLOCK_MONOTONIC, &until) != 0) {
      if (errno != EINTR) return false;
    }
    return true;
  }

 private:
  sem_t count_{};
};

}  // namespace vplc::os
