#pragma once

#include <deque>

#include "lab/devices/board.hpp"
#include "lab/devices/connections.hpp"
#include "lab/devices/packets.hpp"
#include "lab/devices/profinet/faults.hpp"
#include "lab/devices/profinet/rack.hpp"

namespace vplc::devices {

/// What all cabinets share.
struct Hall {
  std::optional<Board> board;
  profinet::Ports ports;
  profinet::Faults faults;
};

/// The devices and machines of some controllers, which one thread plays.
class Cabinet {
 public:
  /// All must outlive it. `sink` may be null. Throws std::system_error.
  Cabinet(std::size_t number, const std::vector<const plant::Controller*>& controllers,
          record::Sink* sink, const Hall& hall);

  /// Sleeps until something is due, for 50 ms at most, and serves it.
  void step();
  /// Ends the record.
  void finish();

 private:
  /// One controller's.
  struct Bay {
    Machine machine;
    /// Both are by number, and null for a device of the other kind or one that has been removed.
    std::vector<std::unique_ptr<Device>> devices;
    std::vector<profinet::Station*> stations;
    std::uint64_t switched_off = 0;
  };

  void follow_switches(Bay& bay, Instant now);
  void take_stock(Instant heard_until, Instant now);

  record::Sink* sink_;
  const Board* board_;
  const profinet::Faults& faults_;
  std::deque<Bay> bays_;
  Connections connections_;
  Packets packets_;
  /// Only if there are stations, since it needs rights.
  std::optional<profinet::Rack> rack_;
  /// To be later than this is a stall.
  Duration patience_ = Duration::max();
  Instant stock_due_;
  /// What the gauges have of this cabinet.
  std::uint64_t exchanges_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace vplc::devices
