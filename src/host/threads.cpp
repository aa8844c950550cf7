#include "host/threads.hpp"

#include <fmt/core.h>

namespace vplc::host {
namespace {

/// Below 50, where a PREEMPT_RT kernel runs the interrupt threads that bring the datagrams.
constexpr int kFastestPriority = 40;
constexpr int kPriorityStep = 10;
constexpr int kNiceStep = 4;

/// Each spinning lane has a CPU to itself, and there is one to spare.
bool spins_apart(std::uint32_t cores, const Options& options) {
  return options.poll && options.cpus.size() > cores;
}

}  // namespace

os::CpuList shared_cpus(std::uint32_t cores, const Options& options) {
  return {options.cpus.begin() + (spins_apart(cores, options) ? cores : 0), options.cpus.end()};
}

os::ThreadSetup lane_thread_setup(std::uint32_t lane, std::uint32_t cores, const Options& options) {
  const auto period_class = static_cast<int>(lane % plant::kPeriodClasses);
  const bool apart = spins_apart(cores, options);
  const bool spins = options.poll && period_class == 0;
  // A real-time lane would take the CPU from a faster lane that spins there.
  const bool realtime = !options.poll || (apart && !spins);
  return {.name = fmt::format("lane-{}", lane),
          .cpus = spins && apart ? os::CpuList{options.cpus[lane / plant::kPeriodClasses]}
                                 : shared_cpus(cores, options),
          .realtime_priority = realtime ? kFastestPriority - kPriorityStep * period_class : 0,
          .nice = kNiceStep * period_class};
}

}  // namespace vplc::host
