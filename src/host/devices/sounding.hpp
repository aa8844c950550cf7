#pragma once

#include "device/drivers.hpp"
#include "device/enip/ping.hpp"
#include "replica/devices/port.hpp"

namespace vplc::host {

/// Nothing acknowledges the outputs of an adapter or a station, and its inputs go on until it has
/// timed out. So the primary pings one of them about once a period, and a ping with no answer
/// counts as that device's silence. The controllers of a thread share these pings while they are
/// answered. It needs no step of its own. See journal/tests-of-the-way.md.
class Sounding {
 public:
  /// Pings another device from now on, which has that address.
  void aim(device::Drivers& drivers, std::size_t device, std::uint32_t ip, Instant now);
  /// One of the devices that are served and heard, if it needs another to ping.
  [[nodiscard]] std::optional<std::size_t> choose(const replica::PortOrders& orders,
                                                  const replica::PathReport& report, Instant now);
  /// Adds any silence to the report.
  void step(const replica::PortOrders& orders, replica::PathReport& report, Instant now);

 private:
  void listen(Instant now);
  void rest(Instant now);
  /// A device has left a ping unanswered, though it is in service.
  void back_off(Instant now);

  /// Null while it has no device.
  device::Drivers::Card* card_ = nullptr;
  std::size_t device_ = 0;
  std::uint32_t ip_ = 0;
  Instant rests_until_ = Instant::min();
  /// After a lost ping, a missing answer is no silence until enough have come in a row. This is
  /// zero from then on.
  Duration last_rest_{};
  int answers_ = 0;
  /// It is open from the first ping that has had no answer yet, which was sent at `awaited_since_`.
  std::optional<enip::Ping> ping_;
  Instant awaited_since_;
  Instant pinged_at_;
  /// About the longest that the device's answers have taken. Nothing before its first.
  std::optional<Duration> usual_;
};

}  // namespace vplc::host
