// Which CPUs each process gets when a whole plant runs on one machine.
#pragma once

#include "os/thread.hpp"
#include "plant/plant.hpp"

namespace vplc::drill {

/// An empty list means any CPU.
struct CpuPlan {
  std::vector<os::CpuList> hosts;
  std::vector<os::CpuList> fields;
  os::CpuList checker;
  /// For the supervisor and its clients, and whatever else the machine runs.
  os::CpuList spare;
  /// Whether they spin instead of sleeping.
  bool poll_hosts = false;
  bool poll_fields = false;
};

/// With fewer than this, nothing is pinned.
inline constexpr std::size_t kFewestCpusToPin = 8;

/// CPUs stall independently, so the two copies of a controller must not share one. They are in
/// different racks, so a CPU serves the hosts of one rack only, if there are enough.
CpuPlan plan_cpus(const plant::Plant& plant, const os::CpuList& available, bool with_checker);

}  // namespace vplc::drill
