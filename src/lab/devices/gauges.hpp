// A small shared file in which the simulated devices keep their counts for whoever started them.
#pragma once

#include <atomic>

#include "record/mapping.hpp"

namespace vplc::devices {

struct Gauges {
  /// Every device listens.
  std::atomic<bool> are_ready;
  /// How often a device has been given outputs.
  std::atomic<std::uint64_t> exchanges;
  /// Packets that were lost because the simulator was behind.
  std::atomic<std::uint64_t> dropped;
};

/// The file must be large enough.
inline Gauges& gauges_in(const record::Mapping& file) {
  return *reinterpret_cast<Gauges*>(file.bytes().data());
}

}  // namespace vplc::devices
