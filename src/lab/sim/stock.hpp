// Simulated stock devices. Each obeys whoever writes to it, and keeps a log.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "base/random.hpp"
#include "lab/sim/timeline.hpp"

namespace vplc::sim {

struct StockDevice {
  struct Write {
    Duration time{};
    std::uint32_t host = 0;
    Bytes outputs;
    /// Unless 0, the device is an adapter, and drops a write with a lower one than the last.
    std::uint64_t sequence = 0;
  };

  std::vector<Write> log;
  /// Any that it lacks are zero.
  Bytes inputs;
  /// From a request's arrival to the last answer of its exchange.
  Duration exchange_time = std::chrono::microseconds(200);
  /// A bit for each host that cannot reach it.
  std::uint64_t cut_from = 0;
  /// Likewise for those that reach it, but get no inputs.
  std::uint64_t unheard_by = 0;
  /// For a controller's first device: those whose thread for all of its devices stands still.
  std::uint64_t stalled_at = 0;
  /// Also for the first: each host's thread takes its orders so much later than they are given.
  Duration orders_late_by{};
  /// A bit for each host that loses a share of its round trips to it, and that share.
  std::uint64_t lossy_from = 0;
  double loss = 0;
  Random dice{1};
  /// The next write spends so much longer on its way.
  Duration hold_up{};
  /// It refuses so many more exchanges.
  int refusals = 0;
  /// It gives its inputs, and says with them that it takes no outputs.
  bool takes_no_outputs = false;
};

/// By the controller's id, and the device's number.
using Stock = std::map<std::pair<std::uint32_t, std::size_t>, StockDevice>;

}  // namespace vplc::sim
