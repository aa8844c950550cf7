#include "host/threads.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <future>

namespace vplc::host {
namespace {

constexpr int kPriorityStep = 10;
constexpr int kNiceStep = 4;
constexpr std::ptrdiff_t kMostRoamingHosts = 8;
/// Their lanes wake far less often. journal/storms.md has the figures for 30 and for 300.
constexpr std::ptrdiff_t kMostRoamingSlowHosts = 32;
constexpr Duration kSlowPeriod = std::chrono::milliseconds(20);

/// How many of the first CPUs are for spinning lanes alone: none, unless each can have one and
/// there is one to spare.
std::size_t spinning_cpus(std::uint32_t cores, const Options& options) {
  const std::size_t spinning = options.polled_classes * cores;
  return options.cpus.size() > spinning ? spinning : 0;
}

std::uint32_t machine_of(const plant::Host& host) {
  const bool here = is_loopback(host.address) || is_in_test_network(host.address);
  return here ? INADDR_LOOPBACK : host.address.ip;
}

bool is_slow(const plant::Plant& plant) {
  return std::ranges::all_of(
      plant.controllers, [](const plant::Controller& each) { return each.period >= kSlowPeriod; });
}

}  // namespace

bool crowded(const plant::Plant& plant, std::uint32_t host_index) {
  return std::ranges::count(plant.hosts, machine_of(plant.hosts[host_index]), machine_of) >
         (is_slow(plant) ? kMostRoamingSlowHosts : kMostRoamingHosts);
}

std::optional<std::uint32_t> cpu_in_crowd(const plant::Plant& plant, std::uint32_t host_index,
                                          std::uint32_t lane, const os::CpuList& cpus) {
  if (cpus.empty() || !is_slow(plant) || !crowded(plant, host_index)) return std::nullopt;
  std::size_t turn = plant::core_of_lane(lane);
  for (const plant::Host& earlier : std::span(plant.hosts).first(host_index))
    turn += machine_of(earlier) == machine_of(plant.hosts[host_index]) ? earlier.cores : 0;
  // Each class goes round all CPUs, and one host's classes keep apart.
  return cpus[(turn + plant::class_of_lane(lane) * cpus.size() / plant::kPeriodClasses) %
              cpus.size()];
}

bool may_run_in_real_time() {
  const auto trial = [] {
    os::set_up_thread({.name = "vplc", .realtime_priority = os::kScanPriority});
    return os::runs_in_real_time();
  };
  return std::async(std::launch::async, trial).get();
}

os::CpuList shared_cpus(std::uint32_t cores, const Options& options) {
  return {options.cpus.begin() + static_cast<std::ptrdiff_t>(spinning_cpus(cores, options)),
          options.cpus.end()};
}

bool spins(std::uint32_t lane, const Options& options) {
  return plant::class_of_lane(lane) < options.polled_classes;
}

os::ThreadSetup lane_thread_setup(std::uint32_t lane, std::uint32_t cores, const Options& options) {
  const auto period_class = static_cast<int>(plant::class_of_lane(lane));
  const std::size_t reserved = spinning_cpus(cores, options);
  // A real-time lane would take the CPU from a faster lane that spins there.
  const bool realtime = options.polled_classes == 0 || reserved > 0;
  // The fastest lanes pick first. Each gets one CPU, so the kernel never tries to move it.
  const std::size_t turn = period_class * cores + plant::core_of_lane(lane);
  os::CpuList cpus = turn < reserved ? options.cpus : shared_cpus(cores, options);
  if (!cpus.empty()) cpus = {cpus[(turn < reserved ? turn : turn - reserved) % cpus.size()]};
  std::string name = fmt::format("lane-{}", lane);
  if (turn < reserved) return os::spinning_thread(std::move(name), cpus.front());
  return {.name = std::move(name),
          .cpus = cpus,
          .realtime_priority = realtime ? os::kScanPriority - kPriorityStep * period_class : 0,
          .nice = kNiceStep * period_class};
}

os::ThreadSetup device_thread_setup(std::uint32_t lane, std::uint32_t cores,
                                    const Options& options) {
  const auto period_class = static_cast<int>(plant::class_of_lane(lane));
  const bool realtime = options.polled_classes == 0 || spinning_cpus(cores, options) > 0;
  // Just below its lane, whose scans renew the lease, and on any CPU where no lane spins.
  return {.name = fmt::format("device-{}", lane),
          .cpus = shared_cpus(cores, options),
          .realtime_priority = realtime ? os::kScanPriority - kPriorityStep * period_class - 1 : 0,
          .nice = kNiceStep * period_class};
}

}  // namespace vplc::host
