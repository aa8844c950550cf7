#include "drill/cpu_plan.hpp"

#include <algorithm>
#include <map>

namespace vplc::drill {
namespace {

// Shares of the machine, in 32nds. The hosts get the rest.
constexpr std::size_t kSpareShare = 2;
constexpr std::size_t kFieldShare = 6;
constexpr std::size_t kCheckerShare = 6;

/// A field needs two CPUs to ride through a stall of one.
constexpr std::size_t kFewestFieldCpus = 2;

/// Longer than the stalls of a CPU.
constexpr Duration kUndemandingPeriod = std::chrono::milliseconds(20);

/// Hands out a set of CPUs in turn, and starts again when they run out.
class Dealer {
 public:
  explicit Dealer(os::CpuList cpus) : cpus_(std::move(cpus)) {}

  os::CpuList deal(std::size_t count) {
    os::CpuList hand(std::min(count, cpus_.size()));
    for (std::uint32_t& cpu : hand) cpu = cpus_[dealt_++ % cpus_.size()];
    return hand;
  }

 private:
  os::CpuList cpus_;
  std::size_t dealt_ = 0;
};

/// Such a plant gains nothing from pinning, and could not get away from a busy CPU.
bool is_undemanding(const plant::Plant& plant, const os::CpuList& available) {
  return plant.hosts.size() <= available.size() &&
         std::ranges::all_of(plant.controllers, [](const plant::Controller& controller) {
           return controller.period >= kUndemandingPeriod;
         });
}

std::vector<os::CpuList> plan_hosts(const plant::Plant& plant, const os::CpuList& cpus) {
  struct Rack {
    std::vector<std::size_t> hosts;
    std::size_t cores = 0;
    os::CpuList cpus;
  };
  std::map<std::string, Rack> racks;
  for (std::size_t host = 0; host < plant.hosts.size(); ++host) {
    Rack& rack = racks[plant.hosts[host].rack];
    rack.hosts.push_back(host);
    rack.cores += plant.hosts[host].cores;
  }
  const auto supply = [](const auto& entry) {
    return static_cast<double>(entry.second.cpus.size()) / static_cast<double>(entry.second.cores);
  };
  // With more racks than CPUs, this goes round again.
  for (std::size_t turn = 0; turn < std::max(cpus.size(), racks.size()); ++turn) {
    std::ranges::min_element(racks, {}, supply)->second.cpus.push_back(cpus[turn % cpus.size()]);
  }
  std::vector<os::CpuList> plan(plant.hosts.size());
  for (const auto& [name, rack] : racks) {
    Dealer dealer(rack.cpus);
    for (const std::size_t host : rack.hosts) plan[host] = dealer.deal(plant.hosts[host].cores);
  }
  return plan;
}

}  // namespace

CpuPlan plan_cpus(const plant::Plant& plant, const os::CpuList& available, bool with_checker) {
  CpuPlan plan{std::vector<os::CpuList>(plant.hosts.size()),
               std::vector<os::CpuList>(plant.fields.size())};
  if (available.size() < kFewestCpusToPin || is_undemanding(plant, available)) return plan;

  auto next = available.begin();
  const auto take = [&](std::size_t share, std::size_t fewest) {
    const auto first = next;
    next += static_cast<std::ptrdiff_t>(std::max(fewest, available.size() * share / 32));
    return os::CpuList(first, next);
  };
  // The first CPUs take most of the machine's interrupts.
  plan.spare = take(kSpareShare, 1);
  if (with_checker) plan.checker = take(kCheckerShare, 1);
  const os::CpuList field_cpus = take(kFieldShare, kFewestFieldCpus);
  Dealer dealer(field_cpus);
  for (os::CpuList& cpus : plan.fields) {
    cpus = dealer.deal(std::max(kFewestFieldCpus, field_cpus.size() / plan.fields.size()));
  }
  plan.hosts = plan_hosts(plant, os::CpuList(next, available.end()));
  return plan;
}

}  // namespace vplc::drill
