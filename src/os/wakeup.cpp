#include "os/wakeup.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>

#include "os/clock.hpp"

namespace vplc::os {

Wakeup::Wakeup()
    : event_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      timer_(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")) {}

void Wakeup::ring() const {
  eventfd_write(event_.get(), 1);
}

bool Wakeup::wait(Instant deadline, int watched) const {
  if (deadline != armed_) {
    // Zero disarms the timer. Setting it also forgets that it has expired.
    const Duration expiry = std::max(deadline.time_since_epoch(), Duration(1));
    const itimerspec setting{.it_value = deadline == kNever ? timespec{} : to_timespec(expiry)};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
    armed_ = deadline;
  }
  std::array<pollfd, 3> sources{
      {{watched, POLLIN, 0}, {event_.get(), POLLIN, 0}, {timer_.get(), POLLIN, 0}}};
  poll(sources.data(), sources.size(), -1);
  eventfd_t rings = 0;
  if (sources[1].revents != 0) eventfd_read(event_.get(), &rings);
  return sources[0].revents != 0;
}

}  // namespace vplc::os
