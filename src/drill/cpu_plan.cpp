#include "drill/cpu_plan.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

// What a scan costs besides its program, on loopback between CPUs that share no cache.
// journal/cpu-plan.md has the measurements.
constexpr Duration kHostCostPerScan = 35us;
constexpr Duration kHostCostPerSegment = 12us;
constexpr Duration kFieldCostPerSegment = 14us;
constexpr Duration kCheckerCostPerScan = 12us;
/// For the disks, the API and the drill's clients.
constexpr double kBackgroundCpus = 1;

/// How busy a spinning CPU should be. Much above this, scans queue for longer than a partner waits.
constexpr double kSpinningLoad = 0.63;
/// Lower, because a wave of takeovers triples the field's work for a moment.
constexpr double kFieldLoad = 0.45;
/// A lighter class is not worth CPUs of its own, unless it is the fastest.
constexpr double kLightClass = 0.5;
constexpr std::size_t kFewestCpusForTwoClasses = 16;
/// A field needs two CPUs to ride through a stall of one. Hosts in three racks need three.
constexpr std::size_t kFewestCpus = 2;
constexpr std::size_t kFewestLaneCpus = 3;
/// The spare CPUs and the fields' come before the lanes' among the shares.
constexpr std::size_t kFirstLaneShare = 2;
/// Longer than the stalls of a CPU, and than the time that it takes to wake.
constexpr Duration kUndemandingPeriod = 20ms;

/// In CPUs.
struct Demand {
  std::array<double, plant::kPeriodClasses> lanes{};
  double field = 0;
  double checker = 0;
  Duration shortest_period = Duration::max();
};

Demand demand_of(const plant::Plant& plant) {
  Demand demand;
  for (const plant::Controller& controller : plant.controllers) {
    const auto cpus = [&](Duration cost) { return to_ms(cost) / to_ms(controller.period); };
    const auto segments = static_cast<std::int64_t>(controller.io.segments.size());
    demand.lanes.at(controller.period_class) +=
        cpus(controller.scan_cost + kHostCostPerScan + kHostCostPerSegment * segments);
    demand.field += cpus(kFieldCostPerSegment * segments);
    demand.checker += cpus(controller.scan_cost + kCheckerCostPerScan);
    demand.shortest_period = std::min(demand.shortest_period, controller.period);
  }
  return demand;
}

/// Turns wishes into whole numbers of CPUs, `total` at most, trimming the best served first.
std::vector<std::size_t> share_out(const std::vector<double>& wishes, std::size_t total) {
  const auto fewest = [](std::size_t i) {
    return i < kFirstLaneShare ? kFewestCpus : kFewestLaneCpus;
  };
  std::vector<std::size_t> shares(wishes.size());
  for (std::size_t i = 0; i < shares.size(); ++i) {
    shares[i] = std::max(fewest(i), static_cast<std::size_t>(std::ceil(wishes[i])));
  }
  const auto slack = [&](std::size_t i) {
    return shares[i] > fewest(i) ? static_cast<double>(shares[i] - 1) / wishes[i] : 0;
  };
  while (std::reduce(shares.begin(), shares.end()) > total) {
    std::size_t most = 0;
    for (std::size_t i = 1; i < shares.size(); ++i) most = slack(i) > slack(most) ? i : most;
    --shares[most];
  }
  return shares;
}

/// Adds `cores` of the CPUs to each host's list: the least used that none of its partners has.
void deal_to_hosts(const plant::Plant& plant, const os::CpuList& cpus,
                   std::vector<os::CpuList>& hosts) {
  std::vector<std::map<std::uint32_t, std::uint32_t>> pairs(hosts.size());
  for (const plant::Controller& controller : plant.controllers) {
    if (controller.seats.size() < 2) continue;
    ++pairs[controller.seats[0]][controller.seats[1]];
    ++pairs[controller.seats[1]][controller.seats[0]];
  }
  std::vector<os::CpuList> dealt(hosts.size());
  std::map<std::uint32_t, std::uint32_t> users;
  for (std::uint32_t host = 0; host < hosts.size(); ++host) {
    std::map<std::uint32_t, std::uint32_t> conflicts;
    for (const auto& [partner, controllers] : pairs[host]) {
      for (const std::uint32_t cpu : dealt[partner]) conflicts[cpu] += controllers;
    }
    for (std::uint32_t core = 0; core < plant.hosts[host].cores; ++core) {
      const std::uint32_t cpu = *std::ranges::min_element(
          cpus, {}, [&](std::uint32_t each) { return std::pair(conflicts[each], users[each]); });
      dealt[host].push_back(cpu);
      hosts[host].push_back(cpu);
      ++users[cpu];
    }
  }
}

}  // namespace

CpuPlan plan_cpus(const plant::Plant& plant, const os::CpuList& available, bool with_checker) {
  CpuPlan plan{std::vector<os::CpuList>(plant.hosts.size()),
               std::vector<os::CpuList>(plant.fields.size())};
  const Demand demand = demand_of(plant);
  const bool polled = demand.shortest_period < kUndemandingPeriod;
  // Such a plant gains nothing from pinning, and could not get away from a busy CPU.
  if (available.size() < kFewestCpusToPin || (!polled && plant.hosts.size() <= available.size())) {
    return plan;
  }
  plan.poll_fields = polled;
  const bool two_classes =
      demand.lanes[1] > kLightClass && available.size() >= kFewestCpusForTwoClasses;
  if (polled) plan.polled_classes = two_classes ? 2 : 1;

  // When one of the field's CPUs stalls, the others must carry its share as well.
  const std::size_t fewest_field_cpus =
      std::max(available.size() / 8, polled ? kFewestCpus * plant.fields.size() : 0);
  std::vector<double> wishes{
      std::reduce(demand.lanes.begin() + plan.polled_classes, demand.lanes.end()) +
          kBackgroundCpus + (with_checker ? demand.checker : 0),
      std::max(demand.field / kFieldLoad, static_cast<double>(fewest_field_cpus))};
  for (std::uint32_t period_class = 0; period_class < plan.polled_classes; ++period_class) {
    wishes.push_back(demand.lanes.at(period_class) / kSpinningLoad);
  }
  // With a CPU each, a small plant's hosts stay apart wherever their copies move.
  const auto one_each = static_cast<double>(std::min(plant.hosts.size(), available.size() / 4));
  if (polled) wishes[kFirstLaneShare] = std::max(wishes[kFirstLaneShare], one_each);
  const std::vector<std::size_t> shares = share_out(wishes, available.size());

  // The first CPUs take most of the machine's interrupts, so they are the spare ones.
  plan.spare = available;
  const auto take = [&](std::size_t count) {
    os::CpuList taken(plan.spare.end() - static_cast<std::ptrdiff_t>(count), plan.spare.end());
    plan.spare.resize(plan.spare.size() - count);
    return taken;
  };
  for (std::size_t i = kFirstLaneShare; i < shares.size(); ++i)
    deal_to_hosts(plant, take(shares[i]), plan.hosts);
  const os::CpuList field_cpus = take(shares[1]);
  std::size_t dealt = 0;
  for (os::CpuList& cpus : plan.fields) {
    cpus.resize(std::max(kFewestCpus, field_cpus.size() / plan.fields.size()));
    for (std::uint32_t& cpu : cpus) cpu = field_cpus[dealt++ % field_cpus.size()];
  }
  for (std::uint32_t i = plan.polled_classes; i < plant::kPeriodClasses; ++i) {
    deal_to_hosts(plant, plan.spare, plan.hosts);
  }
  // The CPUs after those of its lanes are for a host's other threads.
  for (os::CpuList& cpus : plan.hosts)
    cpus.insert(cpus.end(), plan.spare.begin(), plan.spare.end());
  return plan;
}

}  // namespace vplc::drill
