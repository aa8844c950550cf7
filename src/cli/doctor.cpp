#include "host/doctor.hpp"

#include <fmt/core.h>
#include <sys/utsname.h>

#include <set>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/watch.hpp"
#include "lab/drill/cpu_plan.hpp"
#include "os/housekeeping.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

std::string plant_file;
std::string cpu_list;
Duration duration = 5s;

void print_row(std::string_view what, const host::Spread& spread) {
  fmt::print("{:<32}{:>9.3f}{:>9.3f}{:>9.3f}\n", what, to_ms(spread.median), to_ms(spread.rare),
             to_ms(spread.worst));
}

/// Prints the slowest host that answers, and returns the worst of each figure.
host::Spread report_hosts(const plant::Plant& plant) {
  const std::vector<std::optional<host::Spread>> trips = host::measure_hosts(plant);
  std::optional<std::size_t> slowest;
  std::vector<std::size_t> silent;
  host::Spread all;
  for (std::size_t i = 0; i < trips.size(); ++i) {
    if (!trips[i]) {
      silent.push_back(i);
      continue;
    }
    if (!slowest || trips[i]->worst > all.worst) slowest = i;
    all.median = std::max(all.median, trips[i]->median);
    all.worst = std::max(all.worst, trips[i]->worst);
    all.lost += trips[i]->lost;
  }
  if (slowest) print_row("Round trip, slowest: " + plant.hosts[*slowest].name, *trips[*slowest]);
  if (!silent.empty()) {
    fmt::print("Not measured: {} of {} hosts did not answer, such as {}\n", silent.size(),
               trips.size(), plant.hosts[silent.front()].name);
  }
  if (all.lost > 0)
    fmt::print("Round trips that were lost: {}. Mend the network first\n", all.lost);
  return all;
}

/// Returns whether every period of the plant can be held.
bool report_periods(const plant::Plant& plant, Duration paired, Duration alone, bool lossy) {
  std::set<std::pair<Duration, bool>> kinds;
  for (const plant::Controller& controller : plant.controllers) {
    kinds.emplace(controller.period, controller.standbys > 0);
  }
  bool all_hold = true;
  for (const auto& [period, has_standby] : kinds) {
    const bool holds = !lossy && period >= (has_standby ? paired : alone);
    fmt::print("  {}{}: {}\n", format_duration(period), has_standby ? "" : " with no standby",
               holds   ? "holds"
               : lossy ? "not with such loss"
                       : "too short");
    all_hold = all_hold && holds;
  }
  return all_hold;
}

/// What the same costs as in `vplc check` mean for running the whole plant on these CPUs.
void report_load(const plant::Plant& plant, const os::CpuList& cpus) {
  const drill::CpuPlan plan = drill::plan_cpus(plant, cpus, false);
  if (plan.work == 0) return;
  fmt::print(
      "The whole plant on this machine: about {:.1f} CPUs of work, with threads spinning on {}\n",
      plan.work, plan.lent.size());
  if (plan.overloaded) fmt::print("{}\n", plan.overload());
}

/// Only the deploying machine's file has those that were added later. Their seats mean nothing
/// here.
plant::Plant with_deployed_controllers(plant::Plant plant) {
  if (plant.hosts.empty()) return plant;
  const plant::Plant deployed = deploy::in_effect(plant, plant::every_controller);
  for (const plant::Controller& each : deployed.controllers) {
    if (!plant.has_controller(each.id) ||
        plant.controllers[plant.controller_index(each.name)].period != each.period)
      plant.controllers.push_back(each);
  }
  return plant;
}

int run() {
  if (duration < 100ms || duration > 10min) throw InputError("--duration: give 100ms to 10m");
  const os::CpuList cpus = cpu_list.empty() ? os::allowed_cpus() : os::parse_cpu_list(cpu_list);
  const plant::Plant plant = plant_file.empty()
                                 ? plant::Plant{}
                                 : deploy::read_edited(plant_file, plant::every_controller).plant;

  os::Shortfalls shortfalls = os::lock_memory();
  const host::Stalls stalls = host::measure_stalls(cpus, duration);
  os::merge(shortfalls, stalls.shortfalls);
  const host::Spread loopback = host::measure_loopback(cpus, shortfalls);
  fmt::print("{:<32}{:>9}{:>9}{:>9}\n",
             fmt::format("{} CPUs for {}, in ms", cpus.size(), format_duration(duration)), "median",
             "99.9%", "worst");
  print_row("Late waking", stalls.alone);
  fmt::print("{:<32}{:>27.3f}\n", "Late waking, better of two CPUs", to_ms(stalls.worst_of_pair));
  print_row("Round trip, loopback", loopback);
  const host::Spread network = report_hosts(plant);
  // A round trip's own tail is the stalls, which are counted apart, or a pause of the network.
  const Duration round_trip = std::max(loopback.median, network.median);

  const Duration paired = std::max(
      network.worst, host::shortest_period_paired(stalls, round_trip, plant.tuning.suspicion));
  const Duration alone = std::max(network.worst, host::shortest_period_alone(stalls, round_trip));
  fmt::print("\nShortest period, before any load: {:.1f} ms with a standby, {:.1f} ms without\n",
             to_ms(paired), to_ms(alone));
  const bool holds =
      report_periods(with_deployed_controllers(plant), paired, alone, network.lost > 0);
  if (!plant.controllers.empty()) report_load(plant, cpus);
  for (const std::string& right : shortfalls) fmt::print("Not granted: {}\n", right);
  for (const std::string& advice : host::tuning_advice("/sys")) {
    fmt::print("For shorter stalls: {}\n", advice);
  }
  if (const auto backlog = os::timer_backlog("/proc")) fmt::print("For now: {}\n", *backlog);
  if (utsname system{}; uname(&system) == 0) {
    if (const auto warning = host::warn_of_resends(plant, system.release))
      fmt::print("{}\n", *warning);
  }
  return holds ? kDone : kFailed;
}

const Registration kDoctor({
    "doctor",
    "Measure this machine's stalls and round trips, and say which periods it can hold",
    {
        {"PLANT", &plant_file, "Also measure round trips to its hosts, and judge its periods"},
        {"--cpus", &cpu_list, "Measure only these CPUs, such as 2-5,8"},
        {"--duration", &duration, "How long to watch for stalls"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
