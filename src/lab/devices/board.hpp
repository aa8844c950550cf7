// A small shared file between the simulated devices and the drill that has started them.
#pragma once

#include <atomic>

#include "plant/plant.hpp"
#include "record/mapping.hpp"

namespace vplc::devices {

struct Gauges {
  /// Every device listens.
  std::atomic<bool> are_ready;
  /// How often a device has been given outputs.
  std::atomic<std::uint64_t> exchanges;
  /// Packets that were lost because the simulator was behind.
  std::atomic<std::uint64_t> dropped;
  /// TCP connections that devices have taken.
  std::atomic<std::uint64_t> connections;
};

class Board {
 public:
  /// Opens the file, or creates it. Throws InputError if it is something else. `plant` must outlive
  /// this.
  Board(const plant::Plant& plant, const std::filesystem::path& file);

  [[nodiscard]] Gauges& gauges() const;
  /// A bit for each device that is to be without power. `controller` is one of the plant's.
  [[nodiscard]] std::atomic<std::uint64_t>& switched_off(const plant::Controller& controller) const;

 private:
  const plant::Plant& plant_;
  record::Mapping file_;
};

}  // namespace vplc::devices
