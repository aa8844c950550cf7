#include "host/threads.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace vplc::host {
namespace {

/// Below 50, where a PREEMPT_RT kernel runs the interrupt threads that bring the datagrams.
constexpr int kFastestPriority = 40;
constexpr int kPriorityStep = 10;
constexpr int kNiceStep = 4;
constexpr std::ptrdiff_t kMostRoamingHosts = 8;

/// Each spinning lane has a CPU to itself, and there is one to spare.
bool spins_apart(std::uint32_t cores, const Options& options) {
  return options.poll && options.cpus.size() > cores;
}

}  // namespace

bool crowded(const plant::Plant& plant, std::uint32_t host_index) {
  const auto machine = [](const plant::Host& host) {
    return host.address.ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET ? INADDR_LOOPBACK
                                                                 : host.address.ip;
  };
  return std::ranges::count(plant.hosts, machine(plant.hosts[host_index]), machine) >
         kMostRoamingHosts;
}

os::CpuList shared_cpus(std::uint32_t cores, const Options& options) {
  return {options.cpus.begin() + (spins_apart(cores, options) ? cores : 0), options.cpus.end()};
}

os::ThreadSetup lane_thread_setup(std::uint32_t lane, std::uint32_t cores, const Options& options) {
  const auto period_class = static_cast<int>(lane % plant::kPeriodClasses);
  const bool apart = spins_apart(cores, options);
  const bool spins = options.poll && period_class == 0;
  // A real-time lane would take the CPU from a faster lane that spins there.
  const bool realtime = !options.poll || (apart && !spins);
  os::CpuList cpus = spins ? options.cpus : shared_cpus(cores, options);
  // The fastest lanes pick first. Each gets one CPU, so the kernel never tries to move it.
  const std::size_t turn = period_class * cores + lane / plant::kPeriodClasses;
  if (!cpus.empty()) cpus = {cpus[turn % cpus.size()]};
  return {.name = fmt::format("lane-{}", lane),
          .cpus = cpus,
          .realtime_priority = realtime ? kFastestPriority - kPriorityStep * period_class : 0,
          .nice = kNiceStep * period_class};
}

}  // namespace vplc::host
