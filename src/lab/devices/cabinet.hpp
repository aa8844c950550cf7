#pragma once

#include "lab/devices/connections.hpp"
#include "lab/devices/gauges.hpp"
#include "lab/devices/packets.hpp"

namespace vplc::devices {

/// The devices and machines of some controllers, which one thread plays.
class Cabinet {
 public:
  /// All three must outlive it. `sink` may be null. Throws std::system_error.
  Cabinet(const std::vector<const plant::Controller*>& controllers, record::Sink* sink,
          Gauges& gauges);

  /// Serves all that is due. If it `waits`, it first sleeps until something is, for 50 ms at most.
  void step(bool waits);
  /// Ends the record.
  void finish();

 private:
  void take_stock(Instant heard_until, Instant now);

  record::Sink* sink_;
  Gauges& gauges_;
  std::deque<Machine> machines_;
  std::vector<std::unique_ptr<Device>> devices_;
  Connections connections_;
  Packets packets_;
  /// To be later than this is a stall.
  Duration patience_ = Duration::max();
  Instant stock_due_;
  /// What `gauges_` has of this cabinet.
  std::uint64_t exchanges_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace vplc::devices
