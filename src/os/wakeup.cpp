#include "os/wakeup.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "os/clock.hpp"

namespace vplc::os {

Wakeup::Wakeup() : event_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {}

void Wakeup::ring() const {
  eventfd_write(event_.get(), 1);
}

bool Wakeup::wait(Instant deadline, int watched) const {
  std::array<pollfd, 2> sources{{{watched, POLLIN, 0}, {event_.get(), POLLIN, 0}}};
  const Instant present = now();
  const timespec timeout = to_timespec(std::max(deadline, present) - present);
  ppoll(sources.data(), sources.size(), deadline == kNever ? nullptr : &timeout, nullptr);
  eventfd_t rings = 0;
  if (sources[1].revents != 0) eventfd_read(event_.get(), &rings);
  return sources[0].revents != 0;
}

}  // namespace vplc::os
