#include "host/devices/lookout.hpp"

#include "device/orders.hpp"
#include "os/clock.hpp"

namespace vplc::host {

void Lookout::await(device::Waits& waits) const {
  waits.until(test_ends_at_);
  ways_.await(waits);
}

void Lookout::step(device::Filters& filters, device::Waits& waits, bool goes_on, Instant now) {
  const bool is_reached = ways_.follow_test(waits, now);
  // A thread that is behind has yet to look at its sockets.
  if (waits.woke_at() >= test_ends_at_) {
    if (!is_reached) failed_at_ = now;
    ways_.end_test(now);
    test_ends_at_ = kNever;
  }
  if (!goes_on || test_ends_at_ != kNever) return;
  ways_.begin_test(filters, Ways::Means::connection, now);
  test_ends_at_ = os::now() + device::kShortestReboot / 2;
}

}  // namespace vplc::host
