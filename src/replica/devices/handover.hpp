// A Modbus device may hold a write, and carry it out after a successor's. So a primary that has the
// choice offers its role only once its last writes have been answered. If they are not within that
// period, it scans on and tries again. See journal/devices-without-a-fix.md.
#pragma once

#include <algorithm>

#include "replica/devices/port.hpp"

namespace vplc::replica {

class Handover {
 public:
  /// Some device has yet to answer under these orders. False once that has taken too long.
  bool waits(const PortOrders& orders, bool host_stops, Instant now) {
    if (now - std::max(kBetweenHandovers, 2 * orders.period) > asked_at_) began_ = now;
    asked_at_ = now;
    const Duration tries = kTries * orders.period;
    const Instant end = began_ + (host_stops ? std::min(tries, kLongestWaitInStop) : tries);
    if (now >= end) return false;
    look_at_ = std::min(std::max(now, orders.due) + orders.period / kLooksPerPeriod, end);
    return true;
  }
  void poll(Instant now) {
    if (now >= look_at_) look_at_ = kNever;
  }
  [[nodiscard]] Instant deadline() const { return look_at_; }

 private:
  /// A device that always takes over half a period must not keep a host from leaving. One that
  /// holds a write for so long has tripped, with the default `watchdog`.
  static constexpr int kTries = 8;
  /// A host that stops with no drain has four seconds. At a period over a third of a second, the
  /// device may not have tripped by then, and its write can come late as after a death.
  static constexpr Duration kLongestWaitInStop = std::chrono::seconds(2);
  static constexpr int kLooksPerPeriod = 16;
  static constexpr Duration kBetweenHandovers = std::chrono::seconds(3);

  Instant began_;
  Instant asked_at_ = Instant::min();
  Instant look_at_ = kNever;
};

}  // namespace vplc::replica
