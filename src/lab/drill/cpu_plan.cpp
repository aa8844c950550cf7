#include "lab/drill/cpu_plan.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "lab/devices/simulator.hpp"
#include "lab/drill/canary.hpp"
#include "lab/drill/dealing.hpp"
#include "plant/description/simulated_devices.hpp"
#include "plant/placement/costs.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

/// For the disks, the API and the drill's clients.
constexpr double kBackgroundCpus = 0.5;
/// The checker may hold a spinning CPU for one period in so many.
constexpr int kTurnsPerPeriod = 16;

/// How busy a CPU should be at most, and how busy it is when it fails. journal/cpu-plan.md has the
/// measurements.
struct Loads {
  double comfortable = 0;
  double failing = 1;
};

/// The rest is for the takeovers when another CPU stalls, and for moments at half speed.
/// Their work comes in bursts, so they miss deadlines before they are full.
constexpr Loads kFastestLoad{0.3, 0.85};
/// Slower lanes have time to catch up.
constexpr Loads kSlowerLoad{0.6, 1};
/// The busier such lanes are, the less they spend on waking.
constexpr Loads kSleepingLoad{0.55, 1.25};
/// While one of its CPUs has stalled, since every takeover waits for the field.
constexpr Loads kFieldLoad{0.4, 0.9};
/// A lighter class is not worth CPUs of its own, unless it is the fastest.
constexpr double kLightClass = 0.5;
constexpr std::size_t kFewestCpusForTwoClasses = 16;
/// A virtual machine may have a quota of as many CPUs as it shows, from which its disk and network
/// are also paid. One that uses it up is paused for milliseconds, so one CPU in so many is left.
constexpr std::size_t kCpusPerIdleOne = 16;
/// With this many, a canary gets its CPUs even from a plant that could use them.
constexpr std::size_t kCpusToAffordACanary = 32;
/// A field needs two CPUs to ride through a stall of one. Hosts in three racks need three.
constexpr std::size_t kFewestCpus = 2;
constexpr std::size_t kFewestLaneCpus = 3;
/// The spare CPUs and the fields' come before the lanes' among the pools.
constexpr std::size_t kFirstLanePool = 2;
/// Longer than the stalls of a CPU, and than the time that it takes to wake.
constexpr Duration kUndemandingPeriod = 20ms;

/// What a scan with stock devices costs its lanes beyond plant::cpu_of_copies: its witnesses, and
/// the orders and reports that pass between CPUs. journal/stock-storm.md has the measurements.
constexpr double kSecondsAroundDevices = 65e-6;
/// Of plant::cpu_of_devices, which allows for a switch.
constexpr double kShareOnLoopback = 0.8;

/// In CPUs.
struct Demand {
  std::array<double, plant::kPeriodClasses> lanes{};
  /// What those lanes need besides, if they sleep between scans.
  std::array<double, plant::kPeriodClasses> waking{};
  /// The hosts' device threads, which sleep.
  double devices = 0;
  /// With the simulated stock devices.
  double field = 0;
  std::array<Duration, plant::kPeriodClasses> shortest_period{};
};

std::size_t lanes_per_class(const plant::Plant& plant) {
  std::size_t lanes = 0;
  for (const plant::Host& host : plant.hosts) lanes += host.cores;
  return lanes;
}

Demand demand_of(const plant::Plant& plant) {
  const double factor = plant::factor_of_networks(plant);
  Demand demand;
  demand.shortest_period.fill(Duration::max());
  for (const plant::Controller& controller : plant.controllers) {
    const std::vector<double> copies = plant::cpu_of_copies(plant, controller);
    demand.waking.at(controller.period_class) += factor * plant::cpu_of_waking(controller);
    demand.lanes.at(controller.period_class) += std::reduce(copies.begin(), copies.end()) -
                                                plant::cpu_saved_by_multicast(plant, controller);
    for (const SegmentMap& segment : controller.io.segments) {
      demand.field += factor * plant::cpu_of_segment(controller, segment);
    }
    if (controller.io.is_direct()) {
      const bool is_here = is_loopback(controller.io.devices.front().address);
      demand.devices += plant::cpu_of_devices(controller) * (is_here ? kShareOnLoopback : 1);
      demand.lanes.at(controller.period_class) +=
          plant::scans_per_second(controller) * kSecondsAroundDevices;
    }
    demand.field += devices::cpu_of_playing(controller);
    Duration& shortest = demand.shortest_period.at(controller.period_class);
    shortest = std::min(shortest, controller.period);
  }
  for (std::size_t i = 0; i < plant::kPeriodClasses; ++i) {
    demand.lanes[i] += static_cast<double>(lanes_per_class(plant)) * factor *
                       plant::cpu_of_lane(demand.shortest_period[i]);
  }
  return demand;
}

/// CPUs for one kind of work.
struct Pool {
  /// In CPUs.
  double work = 0;
  Loads loads;
  std::size_t fewest = 0;
  /// The lanes that share the work, each of which stays on one CPU. 0: it divides freely.
  std::size_t lanes = 0;
  bool three_copies = false;
  /// So many of its CPUs may be stalled.
  std::size_t reserve = 0;
  /// Each further CPU helps, even if the fullest stays as full. Lanes that vote for each other lose
  /// more by sharing one than lanes whose voters are couplers.
  bool gains_evenly = false;
  std::size_t cpus = fewest;

  /// That of the fullest of so many CPUs: 0 where comfort ends, and 1 where it fails.
  [[nodiscard]] double strain(std::size_t count) const {
    // Hosts of three racks cannot be kept apart evenly on four CPUs.
    if (three_copies && count == kFewestLaneCpus + 1) --count;
    count -= reserve;
    const double share = lanes == 0 || gains_evenly
                             ? 1 / static_cast<double>(count)
                             : std::ceil(static_cast<double>(lanes) / static_cast<double>(count)) /
                                   static_cast<double>(lanes);
    return (work * share - loads.comfortable) / (loads.failing - loads.comfortable);
  }

  /// The fewest that keep the strain within `most`, or else that do most for it.
  [[nodiscard]] std::size_t cpus_for(double most) const {
    std::size_t count = fewest;
    while (strain(count) > most && (lanes == 0 || count < lanes)) ++count;
    return count;
  }
};

/// For the spare work, for the fields, and for each class that spins. Each has the CPUs that it
/// needs.
std::vector<Pool> pools_for(const plant::Plant& plant, const Demand& demand,
                            std::uint32_t polled_classes) {
  const double sleeping = std::reduce(demand.lanes.begin() + polled_classes, demand.lanes.end()) +
                          std::reduce(demand.waking.begin() + polled_classes, demand.waking.end());
  // No thread of the simulated devices stands in for another.
  const std::size_t reserve = plant::has_simulated_devices(plant) ? 0 : 1;
  std::vector<Pool> pools{
      {sleeping + demand.devices + kBackgroundCpus, kSleepingLoad, kFewestCpus},
      {.work = demand.field, .loads = kFieldLoad, .fewest = kFewestCpus, .reserve = reserve}};
  const bool three_copies = std::ranges::any_of(
      plant.controllers,
      [](const plant::Controller& each) { return plant::copies_of(each, each.seats.size()) > 2; });
  const std::size_t lanes = lanes_per_class(plant);
  for (std::uint32_t i = 0; i < polled_classes; ++i) {
    pools.push_back({demand.lanes.at(i), i == 0 ? kFastestLoad : kSlowerLoad, kFewestLaneCpus,
                     lanes, three_copies, 0, demand.devices > 0});
  }
  for (Pool& pool : pools) pool.cpus = pool.cpus_for(0);
  // Fields that spin would otherwise take turns on their CPUs.
  if (polled_classes > 0)
    pools[1].cpus = std::max(pools[1].cpus, kFewestCpus * plant.fields.size());
  return pools;
}

std::size_t cpus_of(const std::vector<Pool>& pools) {
  return std::transform_reduce(pools.begin(), pools.end(), std::size_t{0}, std::plus{},
                               std::mem_fn(&Pool::cpus));
}

/// Takes CPUs from the pools that miss them least, until `total` are left.
void trim(std::vector<Pool>& pools, std::size_t total) {
  while (cpus_of(pools) > total) {
    --std::ranges::min_element(pools, {}, [](const Pool& pool) {
        return pool.cpus > pool.fewest ? pool.strain(pool.cpus - 1) : HUGE_VAL;
      })->cpus;
  }
  // Lanes gain nothing from a CPU that leaves the fullest as full. Another pool may.
  for (Pool& pool : std::span(pools).subspan(kFirstLanePool)) {
    pool.cpus = pool.cpus_for(pool.strain(pool.cpus));
  }
  const auto relief = [](const Pool& pool) {
    const bool gains =
        pool.cpus != pool.lanes && pool.strain(pool.cpus + 1) < pool.strain(pool.cpus);
    return gains ? pool.strain(pool.cpus) : 0;
  };
  while (cpus_of(pools) < total) {
    Pool& neediest = *std::ranges::max_element(pools, {}, relief);
    if (relief(neediest) <= 0) return;
    ++neediest.cpus;
  }
}

void give_to_hosts(const plant::Plant& plant, std::uint32_t period_class, const os::CpuList& cpus,
                   std::vector<os::CpuList>& hosts) {
  const std::vector<os::CpuList> dealt = deal_lanes(plant, period_class, cpus);
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    hosts[host].insert(hosts[host].end(), dealt[host].begin(), dealt[host].end());
  }
}

}  // namespace

std::string CpuPlan::overload() const {
  if (!overloaded) return "";
  return fmt::format(
      "This plant is too large to run whole on these CPUs: its work alone comes to about {:.0f}, "
      "and needs room beside it. It may miss deadlines or not start",
      work);
}

CpuPlan plan_cpus(const plant::Plant& plant, const os::CpuList& available, bool with_checker) {
  CpuPlan plan{std::vector<os::CpuList>(plant.hosts.size()),
               std::vector<os::CpuList>(plant.fields.size())};
  const Demand demand = demand_of(plant);
  const bool polled = demand.shortest_period[0] < kUndemandingPeriod;
  // Such a plant gains nothing from pinning, and could not get away from a busy CPU.
  if (available.size() < kFewestCpusToPin || (!polled && plant.hosts.size() <= available.size())) {
    return plan;
  }
  plan.poll_fields = polled;
  const bool two_classes =
      demand.lanes[1] > kLightClass && available.size() >= kFewestCpusForTwoClasses;
  if (polled) plan.polled_classes = two_classes ? 2 : 1;

  std::vector<Pool> pools = pools_for(plant, demand, plan.polled_classes);
  for (const Pool& pool : pools) plan.work += pool.work;
  if (with_checker && (available.size() >= kCpusToAffordACanary ||
                       cpus_of(pools) + kCanaryCpus <= available.size())) {
    plan.canary.assign(available.begin(), available.begin() + kCanaryCpus);
  }
  const auto idle = static_cast<std::ptrdiff_t>(
      std::max(polled ? available.size() / kCpusPerIdleOne : 0, plan.canary.size()));
  plan.spare.assign(available.begin() + idle, available.end());
  trim(pools, plan.spare.size());
  // Through a switch the simulator has over twice the work, and devices trip when it is behind.
  if (plant::has_simulated_devices(plant) && cpus_of(pools) < plan.spare.size())
    pools[1].cpus += std::min(pools[1].cpus * 2, (plan.spare.size() - cpus_of(pools)) / 2);
  plan.overloaded =
      std::ranges::any_of(pools, [](const Pool& pool) { return pool.strain(pool.cpus) > 1; });
  const auto take = [&](std::size_t count, Duration period) {
    os::CpuList taken(plan.spare.end() - static_cast<std::ptrdiff_t>(count), plan.spare.end());
    plan.spare.resize(plan.spare.size() - count);
    for (const std::uint32_t cpu : polled ? taken : os::CpuList{}) {
      plan.lent.push_back({cpu, period / kTurnsPerPeriod});
    }
    return taken;
  };
  for (std::uint32_t i = 0; i < plan.polled_classes; ++i) {
    give_to_hosts(plant, i, take(pools[kFirstLanePool + i].cpus, demand.shortest_period.at(i)),
                  plan.hosts);
  }
  const os::CpuList field_cpus = take(pools[1].cpus, demand.shortest_period[0]);
  plan.devices = field_cpus;
  std::size_t dealt = 0;
  for (os::CpuList& cpus : plan.fields) {
    cpus.resize(std::max(kFewestCpus, field_cpus.size() / plan.fields.size()));
    for (std::uint32_t& cpu : cpus) cpu = field_cpus[dealt++ % field_cpus.size()];
  }
  for (std::uint32_t i = plan.polled_classes; i < plant::kPeriodClasses; ++i) {
    give_to_hosts(plant, i, plan.spare, plan.hosts);
  }
  plan.readers.assign(available.begin(), available.begin() + idle + std::ssize(plan.spare));
  // The CPUs after those of its lanes are for a host's other threads.
  for (os::CpuList& cpus : plan.hosts)
    cpus.insert(cpus.end(), plan.spare.begin(), plan.spare.end());
  return plan;
}

}  // namespace vplc::drill
