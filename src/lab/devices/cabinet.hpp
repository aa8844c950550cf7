#pragma once

#include <deque>

#include "lab/devices/board.hpp"
#include "lab/devices/connections.hpp"
#include "lab/devices/packets.hpp"

namespace vplc::devices {

/// The devices and machines of some controllers, which one thread plays.
class Cabinet {
 public:
  /// All three must outlive it. The last two may be null. Throws std::system_error.
  Cabinet(const std::vector<const plant::Controller*>& controllers, record::Sink* sink,
          const Board* board);

  /// Sleeps until something is due, for 50 ms at most, and serves it.
  void step();
  /// Ends the record.
  void finish();

 private:
  struct Station {
    Machine machine;
    /// By number. Null for one that has been removed.
    std::vector<std::unique_ptr<Device>> devices;
    std::uint64_t switched_off = 0;
  };

  void follow_switches(Station& station, Instant now);
  void take_stock(Instant heard_until, Instant now);

  record::Sink* sink_;
  const Board* board_;
  std::deque<Station> stations_;
  Connections connections_;
  Packets packets_;
  /// To be later than this is a stall.
  Duration patience_ = Duration::max();
  Instant stock_due_;
  /// What the gauges have of this cabinet.
  std::uint64_t exchanges_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace vplc::devices
