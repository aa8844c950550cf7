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
  bool waits(const PortOrders& orders, Instant now) {
    if (now - kBetweenHandovers > asked_at_)
      gives_up_at_ = now + std::min(kTries * orders.period, kLongestWait);
    asked_at_ = now;
    if (now >= gives_up_at_) return false;
    look_at_ = std::min(std::max(now, orders.due) + orders.period / kLooksPerPeriod, gives_up_at_);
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
  /// A host that is told to stop has four seconds.
  static constexpr Duration kLongestWait = std::chrono::seconds(2);
  static constexpr int kLooksPerPeriod = 16;
  static constexpr Duration kBetweenHandovers = std::chrono::seconds(3);

  Instant gives_up_at_;
  Instant asked_at_ = Instant::min();
  Instant look_at_ = kNever;
};

}  // namespace vplc::replica
