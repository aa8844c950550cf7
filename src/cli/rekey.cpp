#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <thread>

#include "cli/session.hpp"
#include "plant/host_keys.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;
using plant::KeyStep;

constexpr Duration kLookEvery = 250ms;
/// Processes that share this keys folder have taken up a step by then.
constexpr Duration kExplainAfter = 3s;
/// With three periods more, couplers that have not used the old key for so long have the new one.
constexpr Duration kQuiet = 1s;

std::string plant_file;
bool hosts_only = false;
bool force = false;
Duration timeout = 10min;

bool has_step(const client::HostReport& report, const plant::HostKeys& keys) {
  return report.key_id == plant::key_id(keys.own.hosts) &&
         report.key_step == static_cast<std::uint8_t>(keys.step) &&
         (keys.step == KeyStep::settled || report.spare_key_id == plant::key_id(keys.spare.hosts));
}

/// Couplers that say nothing have shown no key.
std::string unheard(const plant::Plant& plant, const client::PlantStatus& status) {
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const client::ControllerStatus& seen = status.controllers[index];
    const plant::Controller& controller = plant.controllers[index];
    if (controller.io.couplers.empty() || (seen.primary && seen.silent_couplers.empty())) continue;
    return fmt::format(
        "not all couplers of {} are heard. If they will have their new key, give --force",
        controller.name);
  }
  return "";
}

/// What is still to be done before the next step. Empty if nothing is.
std::string awaited(const plant::Plant& plant, const plant::HostKeys& keys) {
  const client::PlantStatus status = client::Client(plant, plant::Access::read_only).status();
  std::vector<std::string> silent;
  std::vector<std::string> behind;
  std::set<std::string> fields;
  for (std::size_t host = 0; host < plant.hosts.size(); ++host) {
    const std::optional<client::HostReport>& report = status.hosts[host];
    if (!report || !has_step(*report, keys)) {
      (report ? behind : silent).push_back(plant.hosts[host].name);
      continue;
    }
    for (const plant::Controller& controller : plant.controllers) {
      const auto age = report->old_key_ms.find(controller.id);
      if (age != report->old_key_ms.end() && age->second * 1ms < kQuiet + 3 * controller.period) {
        fields.insert(plant::field_key_file("", plant.fields[controller.field].name));
      }
    }
  }
  if (!silent.empty() && (!force || silent.size() == plant.hosts.size())) {
    return fmt::format("no answer from {}", fmt::join(silent, ", "));
  }
  if (!behind.empty()) return fmt::format("copy host.key to {}", fmt::join(behind, ", "));
  if (fields.empty()) {
    const bool fields_change =
        keys.step == KeyStep::fields && keys.own.couplers != keys.spare.couplers;
    return fields_change && !force ? unheard(plant, status) : "";
  }
  return fmt::format("couplers still use the old key. Copy each to its field: {}",
                     fmt::join(fields, ", "));
}

void await(const plant::Plant& plant, const plant::HostKeys& keys) {
  const Instant began = Instant::clock::now();
  std::string said;
  const auto look = [&] {
    std::string lacking = awaited(plant, keys);
    if (!lacking.empty() || keys.step != KeyStep::fields) return lacking;
    // Just after a stall of their machines, hosts have not heard the old key for a while either.
    std::this_thread::sleep_for(kQuiet);
    return awaited(plant, keys);
  };
  for (std::string lacking; !(lacking = look()).empty();) {
    const Duration waited = Instant::clock::now() - began;
    if (waited > timeout) {
      throw std::runtime_error(lacking + ". The plant runs on as it is. Repeat this to go on");
    }
    if (waited > kExplainAfter && std::exchange(said, lacking) != lacking) {
      fmt::print(stderr, "Waiting: {}\n", lacking);
    }
    std::this_thread::sleep_for(kLookEvery);
  }
}

int run() {
  // In the order of KeyStep.
  constexpr std::array kDoing{"4 of 4: hosts and fields drop the old key",
                              "1 of 4: hosts learn the new key", "2 of 4: fields go over to it",
                              "3 of 4: hosts go over to it"};
  const plant::Plant first = running_plant(plant_file, plant::every_controller);
  const std::filesystem::path& folder = first.keys_folder;
  plant::HostKeys keys = plant::read_host_keys(folder);
  if (keys.step == KeyStep::settled) {
    await(first, keys);
    keys = keys.begun(hosts_only);
  }
  for (;; keys = keys.next()) {
    fmt::print("Step {}\n", kDoing[static_cast<std::size_t>(keys.step)]);
    std::fflush(stdout);
    // A step may take long enough for a deploy to add controllers.
    const plant::Plant plant = running_plant(plant_file, plant::every_controller);
    plant::write_host_keys(folder, keys);
    plant::create_keys(plant);
    await(plant, keys);
    if (keys.step == KeyStep::settled) break;
  }
  fmt::print("Hosts have the key {}\n", plant::key_id(keys.own.hosts));
  if (keys.own.couplers == keys.own.hosts) {
    fmt::print("A field on another machine takes the old key too, until it gets its file again\n");
  }
  return kDone;
}

const Registration kRekey({
    "rekey",
    "Replace host.key and the couplers' keys while the plant runs",
    {
        plant_argument(plant_file),
        // Off, since whoever had the old host.key can work out the couplers' keys. Turn it on for
        // couplers that hold a single key, and must not stop (journal/access.md).
        {"--hosts-only", &hosts_only, "Keep the couplers' keys"},
        {"--force", &force, "Do not wait for hosts and couplers that are silent. They must be off"},
        {"--timeout", &timeout, "How long to wait at each step"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
