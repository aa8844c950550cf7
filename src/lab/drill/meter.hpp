#pragma once

#include "lab/drill/supervisor.hpp"
#include "lab/drill/watcher.hpp"
#include "lab/verify/report.hpp"

namespace vplc::drill {

/// What the plant's processes have used so far.
struct Meter {
  Meter(const Supervisor& supervisor, Watcher& watcher);

  Traffic traffic;
  field::Counters field_counters;
  Instant time;
  Usage hosts;
  Usage fields;
  /// Of the simulated stock devices.
  Usage devices;
  std::uint64_t exchanges = 0;
  std::uint64_t packets_dropped = 0;
  std::uint64_t connections = 0;
};

/// Adds what was used between two readings, and the fields' own counts.
void add_costs(const plant::Plant& plant, const Meter& first, const Meter& last,
               verify::Report& report);

/// Gives each period the cost of a scan, from the work of all hosts between two readings. Periods
/// that share lanes get one figure. The background is shared out by the number of controllers.
void add_scan_costs(const plant::Plant& plant, const replica::HostWork& work,
                    verify::Report& report);

/// Measures the floor for each of those costs, on two of these CPUs. The machine should be idle.
void add_floors(const os::CpuList& cpus, verify::Report& report);

}  // namespace vplc::drill
