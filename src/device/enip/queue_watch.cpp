#include "device/enip/queue_watch.hpp"

#include <stdexcept>

namespace vplc::enip {

void QueueWatch::judge(std::uint32_t ip, Duration watchdog, Instant now) {
  while (const std::optional<Ping::Trip> trip = ping_ ? ping_->receive(now) : std::nullopt)
    hear(trip->least, trip->most, now);
  if (take_turn(now)) (ping_ ? *ping_ : ping_.emplace(ip)).send(now);
  if (!is_suspect()) ping_.reset();
  if (is_outdated(now)) {
    if (is_late_) throw std::runtime_error(kQueued);
    forget();
  }
  is_late_ = excess() >= (is_late_ ? watchdog / 2 : watchdog);
}

}  // namespace vplc::enip
