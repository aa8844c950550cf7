#pragma once

#include "device/enip/station.hpp"
#include "replica/devices/port.hpp"

namespace vplc::host {

/// One controller's part in the tests of device/enip/knock.hpp, on the primary and on other hosts.
class Knocks {
 public:
  void await(device::Waits& waits) const { waits.until(has_stations_ ? due_at_ : kNever); }
  /// A test of the paths began at `tested_at`. Without those there is no primary to knock at.
  void step(enip::Stations& stations, const replica::PortOrders& orders, Instant tested_at,
            Instant now);

  /// The adapters at whose moving address this host answers knocks.
  [[nodiscard]] CouplerSet answered() const { return answered_; }
  /// Those at which its own get no answer.
  [[nodiscard]] CouplerSet unanswered() const { return unanswered_; }

 private:
  Instant due_at_ = kNever;
  bool has_stations_ = false;
  CouplerSet answered_ = 0;
  CouplerSet unanswered_ = 0;
};

}  // namespace vplc::host
