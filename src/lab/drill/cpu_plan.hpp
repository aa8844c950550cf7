// Which CPUs each process gets when a whole plant runs on one machine.
#pragma once

#include "lab/verify/monitor.hpp"
#include "os/thread.hpp"
#include "plant/plant.hpp"

namespace vplc::drill {

/// An empty list means any CPU.
struct CpuPlan {
  std::vector<os::CpuList> hosts;
  std::vector<os::CpuList> fields;
  /// For the simulated stock devices.
  os::CpuList devices;
  /// For all that does not spin: slow lanes, disks, the checker, the supervisor and its clients.
  os::CpuList spare;
  /// The same and the idle ones, for reading events: slow lanes can leave the spare CPUs too
  /// little.
  os::CpuList readers;
  /// Three of the idle ones, or none if the plant leaves no three.
  os::CpuList canary;
  /// Those on which lanes or fields spin. The checker may use their idle moments.
  std::vector<verify::BorrowedCpu> lent;
  /// What spins instead of sleeping: so many of the hosts' period classes, and the fields.
  std::uint32_t polled_classes = 0;
  bool poll_fields = false;
  /// Of hosts and fields together, in CPUs. 0 if nothing is pinned.
  double work = 0;
  /// Some CPU is expected to have more work than it can do.
  bool overloaded = false;

  /// A warning, if it is.
  [[nodiscard]] std::string overload() const;
};

/// With fewer than this, nothing is pinned.
inline constexpr std::size_t kFewestCpusToPin = 8;

/// Waking a CPU costs more than a scan, so fast lanes and the field spin, several hosts' lanes
/// taking turns on one CPU. CPUs stall independently, so a controller's copies do not share one.
/// The last of `available` are given to what spins, so the most disturbed should come first.
CpuPlan plan_cpus(const plant::Plant& plant, const os::CpuList& available, bool with_checker);

}  // namespace vplc::drill
