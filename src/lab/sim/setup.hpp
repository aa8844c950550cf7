#pragma once

#include "plant/plant.hpp"
#include "replica/observer.hpp"
#include "replica/tape/tape.hpp"
#include "wire/ids.hpp"

namespace vplc::sim {

inline constexpr Key kHostKey{1};

/// Everything that a simulated plant is made from. The same setup gives the same run.
struct Setup {
  /// Its maps have every coupler that any program drives. Hosts and the field begin with the
  /// original ones.
  plant::Plant plant;
  /// In the order of the plant's controllers.
  std::vector<plant::Loaded> programs;
  /// Further programs, any of which any controller may be changed to.
  std::vector<plant::Loaded> other_programs;
  /// They are built to docs/wire.md, and so learn of no new period.
  bool has_foreign_couplers = false;
  std::uint64_t seed = 1;
  /// From one link to another, not counting the time on the links.
  Duration latency = std::chrono::microseconds(20);
  /// A sleeping lane wakes up to this much late.
  Duration wake_delay = std::chrono::microseconds(10);
  /// Clocks gain or lose up to this share.
  double drift = 100e-6;
  wire::Cycle first_cycle = 1;
  /// Unless 0, the plant shares one machine with so many CPUs.
  std::uint32_t cpus = 0;
  /// Those of each host's lanes, fastest first. Any further lane has a core to itself.
  std::vector<std::vector<std::uint32_t>> lane_cpus;
  /// With none, each segment is a device that answers at once.
  std::vector<std::uint32_t> field_cpus;
  /// Alters what the checker is told of each scan, to show that it finds a fault. May be empty.
  std::function<void(replica::ScanInput&)> falsify;
  /// Called whenever a lane starts. Empty: lanes have no flight recorder.
  std::function<replica::Tape*()> new_tape;
};

}  // namespace vplc::sim
