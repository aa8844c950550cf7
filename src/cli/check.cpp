#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/parallel.hpp"
#include "cli/command.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/plan/seat_count.hpp"
#include "deploy/plan/upgrade.hpp"
#include "plant/description/direct_devices.hpp"
#include "plant/description/link_programs.hpp"
#include "plant/description/link_rings.hpp"
#include "plant/description/stop_values.hpp"
#include "plant/description/unwired.hpp"
#include "plant/generate/trial.hpp"
#include "plant/keys/certificate.hpp"
#include "plant/keys/keys.hpp"
#include "plant/placement/capacity.hpp"
#include "plant/placement/machines.hpp"
#include "plant/placement/placement.hpp"
#include "st/meanings.hpp"
#include "st/syntax/source.hpp"

namespace vplc::cli {
namespace {

constexpr std::uint32_t kTrialScans = 32;

std::string plant_file;
bool measure_all = false;
bool list_changes = false;

/// Prints what this release makes of a revision that an earlier one stored. Returns whether every
/// controller can start from it.
bool review(const plant::Plant& plant, const deploy::Revision& stored) {
  if (stored.number == 0 || stored.release >= deploy::kRelease) return true;
  const auto [refusals, changes] = deploy::check_upgrade(plant, stored);
  for (const std::string& text : refusals)
    fmt::print("refused in revision {}: {}\n", stored.number, text);
  for (const std::string& text : changes) {
    if (stored.release + 1 < deploy::kRelease || text.ends_with(st::kNewChange))
      fmt::print("changed in revision {}: {}\n", stored.number, text);
  }
  if (stored.release + 1 < deploy::kFirstStatedRelease) {
    fmt::print(
        "Revision {} is older than 0.5.0, so the changes to programs in that release's changelog "
        "now apply to it too.\n",
        stored.number);
  }
  if (!refusals.empty())
    fmt::print("Mend what is refused, and deploy that before you upgrade the hosts.\n");
  return refusals.empty();
}

using Programs = std::vector<std::shared_ptr<const st::Program>>;

void print_meanings(const plant::Plant& plant, const Programs& programs) {
  constexpr std::size_t kMostNamed = 6;
  std::map<std::string, std::vector<std::string_view>> users;
  std::set<std::string> unconfirmed;
  for (const std::uint32_t index : plant.all_controllers()) {
    const st::Meanings& meanings = st::meanings_of(*programs[index]);
    users[meanings.describe()].push_back(plant.controllers[index].name);
    unconfirmed.insert(meanings.unconfirmed.begin(), meanings.unconfirmed.end());
  }
  for (const auto& [text, names] : users) {
    const std::size_t named = std::min(names.size(), kMostNamed);
    fmt::print("{}{} {} {}.\n", fmt::join(std::span(names).first(named), ", "),
               named < names.size() ? fmt::format(" and {} more", names.size() - named) : "",
               names.size() == 1 ? "has" : "have", text);
  }
  const auto shows_no_tool = [](const auto& program) {
    return st::meanings_of(*program).files.contains(st::Tool::unknown);
  };
  if (std::ranges::any_of(programs, shows_no_tool))
    fmt::print("If text comes from CODESYS, TwinCAT or OpenPLC, set its controller's `tool`.\n");
  for (const std::string& text : unconfirmed) fmt::print("unconfirmed: {}\n", text);
}

/// Measures what the description does not say. Returns warnings.
/// `longest` gets each controller's longest scan, if it was measured.
std::vector<std::string> try_programs(plant::Plant& plant, const Programs& programs,
                                      std::span<Duration> longest) {
  std::vector<std::string> faults(programs.size());
  std::vector<std::string> warnings(programs.size());
  std::vector<std::vector<plant::Stirring>> sent(programs.size());
  in_parallel(programs.size(), [&](std::size_t index) {
    plant::Controller& controller = plant.controllers[index];
    const st::Program& program = *programs[index];
    warnings[index] = plant::warn_of_unwired(controller, program);
    const bool needs_cost = measure_all || controller.scan_cost == Duration::zero();
    const bool needs_bytes = measure_all || controller.scan_bytes == 0;
    if (needs_cost || needs_bytes) {
      const plant::ScanProfile profile = plant::profile(
          controller, program, plant::initial_image(plant, controller, program), kTrialScans);
      if (needs_cost) controller.scan_cost = profile.cost;
      if (needs_cost) longest[index] = profile.longest;
      if (needs_bytes) controller.scan_bytes = profile.changed_bytes;
      if (needs_bytes) sent[index] = profile.sent;
      if (!profile.overrun_task.empty()) {
        faults[index] = fmt::format(
            "task {} of {} came due before its last run had ended, in a trial run on simulated "
            "inputs. Give it less work, a longer INTERVAL or a larger SLICE",
            profile.overrun_task, controller.name);
      }
      if (profile.fault) {
        faults[index] = fmt::format("{} faulted in a trial run on simulated inputs: {}",
                                    controller.name, program.describe(profile.fault));
      }
    }
    if (plant.tuning.changes == plant::ChangeDetection::whole_image) {
      controller.scan_bytes =
          plant::with_links(controller, programs[index])->initial_image().size();
    }
  });
  plant::estimate_flows(plant, [&](std::uint32_t sender, std::size_t place) {
    const std::string& path = plant.controllers[sender].links.outgoing[place].from;
    return plant::SentVariable{
        programs[sender]->find_tag(path).region.size,
        sent[sender].empty() ? std::nullopt : std::optional(sent[sender][place])};
  });
  std::set<std::string> of_code;
  for (std::size_t index = 0; index < programs.size(); ++index) {
    const auto& program = programs[index];
    std::ranges::move(plant::warnings_of_code(plant.controllers[index], program),
                      std::inserter(of_code, of_code.end()));
    if (list_changes) std::ranges::move(program->changes(), std::inserter(of_code, of_code.end()));
  }
  warnings.insert(warnings.end(), of_code.begin(), of_code.end());
  warnings.insert(warnings.end(), faults.begin(), faults.end());
  std::erase(warnings, "");
  return warnings;
}

void print_periods(const plant::Plant& plant, std::span<const Duration> longest) {
  struct Row {
    std::size_t couplers = 0;
    std::vector<double> costs_us;
    Duration longest{};
    std::vector<std::uint32_t> bytes;
  };
  std::map<Duration, Row> rows;
  for (std::size_t index = 0; index < longest.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    Row& row = rows[controller.period];
    row.longest = std::max({row.longest, controller.scan_cost, longest[index]});
    row.couplers += controller.io.couplers.size();
    row.costs_us.push_back(1000 * to_ms(controller.scan_cost));
    row.bytes.push_back(controller.scan_bytes);
  }
  fmt::print("period  controllers  couplers  mean scan  longest scan  median change  largest\n");
  for (auto& [period, row] : rows) {
    std::ranges::sort(row.bytes);
    const std::size_t count = row.bytes.size();
    fmt::print("{:>6}  {:11}  {:8}  {:7.1f}us  {:10.1f}us  {:11} B  {:5} B\n",
               format_duration(period), count, row.couplers,
               std::reduce(row.costs_us.begin(), row.costs_us.end()) / static_cast<double>(count),
               1000 * to_ms(row.longest), row.bytes[count / 2], row.bytes.back());
  }
}

void print_hosts(const plant::Plant& plant, const std::vector<plant::HostForecast>& hosts) {
  std::size_t width = std::string_view("host").size();
  for (const plant::Host& host : plant.hosts) width = std::max(width, host.name.size());
  fmt::print("\n{:{}}  primaries  standbys   core    link   with one gone: core    link\n", "host",
             width);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const plant::HostForecast& host = hosts[index];
    fmt::print("{:{}}  {:9}  {:8}  {:4.0f}%  {:5.1f}%  {:19.0f}%  {:5.1f}%\n",
               plant.hosts[index].name, width, host.primaries, host.standbys, 100 * host.usual.cpu,
               100 * host.usual.link, 100 * host.worst.cpu, 100 * host.worst.link);
  }
  const auto busiest = std::ranges::max_element(
      hosts, {}, [](const plant::HostForecast& host) { return host.worst.devices; });
  if (busiest == hosts.end() || busiest->worst.devices < 0.005) return;
  fmt::print(
      "Stock devices need {:.2f} cores besides on {}, and {:.2f} with one host gone. No host needs "
      "more.\n",
      busiest->usual.devices, plant.hosts[busiest - hosts.begin()].name, busiest->worst.devices);
}

std::vector<std::string> warn_of_names(const plant::Plant& plant) {
  std::vector<std::string> warnings;
  for (const plant::Host& host : plant.hosts) {
    if (!host.is_unresolved()) continue;
    warnings.push_back(fmt::format("{} counts as down, since the name '{}' has no address",
                                   host.name, host.machine));
  }
  for (const plant::Controller& controller : plant.controllers) {
    for (const std::string& name : unresolved_names(controller.io)) {
      warnings.push_back(
          fmt::format("couplers of {} count as down, since the name '{}' has no address",
                      controller.name, name));
    }
  }
  if (!plant::uses_tls(plant)) return warnings;
  if (const std::vector<std::string> names = plant::names_not_certified(plant); !names.empty()) {
    warnings.push_back(
        fmt::format("{} does not name {}, so curl and browsers refuse it there. Delete it, and "
                    "this command makes another",
                    plant::certificate_file(plant).string(), fmt::join(names, ", ")));
  }
  return warnings;
}

std::vector<std::string> warn_of_single_ports(const plant::Plant& plant) {
  constexpr std::size_t kMostNamed = 5;
  const std::set<Address> one_port(plant.one_port.begin(), plant.one_port.end());
  std::map<std::string, std::vector<std::string>> by_network;
  for (const plant::Controller& controller : plant.controllers) {
    for (const SegmentMap& segment : controller.io.segments) {
      if (!plant.networks.are_two() || segment.address.is_unresolved()) continue;
      const std::optional<std::size_t> network = plant.networks.index_of(segment.address.ip);
      if (network && !one_port.contains(segment.address)) continue;
      std::vector<std::string>& names =
          by_network[network ? fmt::format("only in network {}", kNetworkNames[*network])
                             : "outside both networks"];
      if (names.empty() || names.back() != controller.name) names.push_back(controller.name);
    }
  }
  std::vector<std::string> warnings;
  for (const auto& [where, names] : by_network) {
    const std::size_t named = std::min(names.size(), kMostNamed);
    warnings.push_back(
        fmt::format("one switch can cut off segments that are {}, of {}{}", where,
                    fmt::join(std::span(names).first(named), ", "),
                    named < names.size() ? fmt::format(" and {} more", names.size() - named) : ""));
  }
  return warnings;
}

int run() {
  plant::Plant plant = plant::load(plant_file);
  const deploy::Revision stored = deploy::newest_known(plant);
  if (stored.number == 0) deploy::require_plain_name(plant);
  // A plant that has keys must get a new token, whatever the newest rules say of its programs.
  if (plant::has_host_key(plant)) plant::create_keys(plant);
  const bool starts = review(plant, stored);
  if (stored.number > 0 && stored.level < kNewestLevel) {
    fmt::print(
        "This checks by the rules of {}. Deploys go by those of {} until `vplc upgrade "
        "--commit`.\n",
        name_of(kNewestLevel), name_of(stored.level));
  }
  std::vector<Duration> longest(plant.controllers.size());
  const Programs programs = plant::check_programs(plant);
  const std::vector<std::string> warnings = try_programs(plant, programs, longest);
  plant::create_keys(plant);
  // A machine with no host key may have deployed controllers that this file lacks.
  if (stored.number > 0)
    plant::create_keys(deploy::plant_of(stored, plant, plant::every_controller));
  if (!plant::is_clients_machine(plant)) plant::check_host_keys(plant);
  deploy::take_deployed_seats(plant, stored);
  const std::vector<plant::HostForecast> hosts = plant::forecast(plant);
  const plant::Assessment assessment = plant::assess(plant, hosts, longest);

  print_periods(plant, longest);
  print_hosts(plant, hosts);
  fmt::print("\n");
  print_meanings(plant, programs);
  const std::vector<std::string> shared = plant::warn_of_shared_machines(plant);
  for (const auto& texts :
       {warnings, warn_of_names(plant), plant::warn_of_devices(plant), warn_of_single_ports(plant),
        assessment.warnings, deploy::warn_of_seat_counts(plant), shared}) {
    for (const std::string& text : texts) fmt::print("warning: {}\n", text);
  }
  for (const std::string& text : assessment.overloads) {
    fmt::print("cannot keep its periods: {}\n", text);
  }
  // Last, since a plant that is about to be upgraded may fail these, and needs the warnings.
  std::fflush(stdout);
  plant::require_stop_values(plant);
  plant::require_no_rings(plant);
  if (const auto needs = plant::needs_of_a_third_host(plant); !needs.empty()) {
    throw std::runtime_error(fmt::format("two hosts are too few:\n  {}", fmt::join(needs, "\n  ")));
  }
  const char* verdict = "The plant does not fit with any one host gone";
  const auto is_unseated = [&](const plant::Controller& each) {
    return plant::is_unseated_by_one_death(plant, each);
  };
  if (assessment.fits && std::ranges::none_of(plant.controllers, is_unseated)) {
    verdict = shared.empty() ? "The plant fits with any one host gone"
                             : "The load fits with any one host's process gone, but the plant "
                               "stops with a shared machine";
  }
  fmt::print("The description and programs are valid. {}.\n", verdict);
  return starts && assessment.overloads.empty() ? kDone : kFailed;
}

const Registration kCheck({
    "check",
    "Check a description and its programs, and predict whether the plant fits",
    {
        plant_argument(plant_file),
        {"--measure", &measure_all, "Time every program, even where scan_cost is given"},
        {"--changes", &list_changes,
         "Warn of each line of the files that meant something else in a release from 0.5.0 to "
         "0.8.0"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
