#include "device/enip/queue_watch.hpp"

#include <stdexcept>

namespace vplc::enip {
namespace {

/// The other ways cost a device more than a ping does.
constexpr Duration kBetweenOtherTurns = std::chrono::milliseconds(500);

}  // namespace

void QueueWatch::judge(std::uint32_t ip, Duration watchdog, Instant now) {
  while (const std::optional<Ping::Trip> trip = ping_ ? ping_->receive(now) : std::nullopt) {
    hear(trip->least, trip->most, now);
    other_turn_ = kNever;
  }
  if (take_turn(now)) {
    (ping_ ? *ping_ : ping_.emplace(ip)).send(now);
    other_turn_ = std::min(other_turn_, now + kBetweenOtherTurns);
  }
  if (!is_suspect()) ping_.reset();
  if (is_outdated(now)) {
    if (is_late_) throw std::runtime_error(kQueued);
    forget();
  }
  is_late_ = excess() >= (is_late_ ? watchdog / 2 : watchdog);
}

bool QueueWatch::takes_other_turn(Instant now) {
  if (now < other_turn_ || !is_suspect()) return false;
  other_turn_ = now + kBetweenOtherTurns;
  return true;
}

void QueueWatch::ask_by_tcp(Address adapter, Instant now) try {
  while (const auto trip = syn_ping_ ? syn_ping_->receive(now) : std::nullopt)
    hear(trip->least, trip->most, now);
  if (takes_other_turn(now)) (syn_ping_ ? *syn_ping_ : syn_ping_.emplace(adapter)).send(now);
  if (!is_suspect()) syn_ping_.reset();
} catch (const std::system_error&) {
  return;  // A question that cannot be asked is no fault of the adapter's. The next turn tries
           // again.
}

}  // namespace vplc::enip
