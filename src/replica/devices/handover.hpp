// A Modbus device may hold a write, and carry it out after a successor's. So a primary that has the
// choice offers its role only once its last writes have been answered. If they are not within that
// period, it scans on and tries again. See journal/devices-without-a-fix.md.
#pragma once

#include <utility>

#include "replica/devices/port.hpp"

namespace vplc::replica {

class Handover {
 public:
  /// Some device has yet to answer under these orders. False once too many scans have passed so.
  bool waits(const PortOrders& orders, Instant now) {
    if (now - kBetweenHandovers - kTries * orders.period > asked_at_) tries_ = 0;
    asked_at_ = now;
    if (std::exchange(cycle_, orders.cycle) != orders.cycle) ++tries_;
    look_at_ = std::max(now, orders.due) + orders.period / kLooksPerPeriod;
    return tries_ <= kTries;
  }
  void poll(Instant now) {
    if (now >= look_at_) look_at_ = kNever;
  }
  [[nodiscard]] Instant deadline() const { return look_at_; }

 private:
  /// A device that always takes over half a period must not keep a host from leaving. One that
  /// holds a write for so long has tripped, with the default `watchdog`.
  static constexpr int kTries = 8;
  static constexpr int kLooksPerPeriod = 16;
  static constexpr Duration kBetweenHandovers = std::chrono::seconds(3);

  int tries_ = 0;
  std::uint64_t cycle_ = 0;
  Instant asked_at_ = Instant::min();
  Instant look_at_ = kNever;
};

}  // namespace vplc::replica
