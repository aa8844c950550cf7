#include "lab/verify/floor.hpp"

#include <utility>

namespace vplc::verify {
namespace {

constexpr int kInputAgePeriods = 2;

/// A dead host reports no stall.
bool ends_its_hosts(const Fault& fault) {
  return std::ranges::any_of(std::array{"kill", "wipe", "rack", "both", "power"},
                             [&](const char* kind) { return fault.kind == kind; });
}

/// When that host's lane next runs, unless something else holds it up then.
Instant runs_at(const Case& which, std::uint32_t host, Instant time) {
  const plant::Plant& plant = *which.subject.plant;
  if (host >= plant.hosts.size()) return time;
  for (const Fault& fault : which.run.faults) {
    if (fault.from <= time && time < fault.until && std::ranges::count(fault.hosts, host) > 0 &&
        ends_its_hosts(fault)) {
      return fault.until;
    }
  }
  return which.run.stalls.lane_runs_at(plant::lane_address(plant.hosts[host], which.controller),
                                       time);
}

}  // namespace

Duration floor_of(const Case& which, Interval gap) {
  const std::vector<std::uint32_t> copies = which.copies.hosts_at(gap.from);
  const Duration period = which.period_in(gap);
  Instant outputs = gap.from + period;
  for (Instant tried; outputs < gap.until && std::exchange(tried, outputs) != outputs;) {
    Instant copy_runs = copies.empty() ? outputs : kNever;
    for (const std::uint32_t host : copies) {
      copy_runs = std::min(copy_runs, runs_at(which, host, outputs));
    }
    const Instant sampled = which.run.stalls.field_runs_at(outputs - kInputAgePeriods * period);
    outputs = std::max(copy_runs, sampled);
  }
  return std::min(outputs, gap.until) - gap.from;
}

}  // namespace vplc::verify
