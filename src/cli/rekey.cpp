#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/error.hpp"
#include "cli/session.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/rollout/rollout.hpp"
#include "plant/keys/host_keys.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;
using plant::KeyStep;

constexpr Duration kLookEvery = 250ms;
/// Processes that share this keys folder have taken up a step by then.
constexpr Duration kExplainAfter = 3s;
/// With three periods more, couplers that have not used the old key for so long have ceased to.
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

/// The last step's host.key is like any other, so a file beside it says that the step is not done.
std::filesystem::path unfinished_mark(const std::filesystem::path& folder) {
  return folder / "rekey.unfinished";
}

bool is_under_way(const std::filesystem::path& folder, const plant::HostKeys& keys) {
  return keys.step != KeyStep::settled ||
         (exists(unfinished_mark(folder)) &&
          plant::read_secret(unfinished_mark(folder)) == plant::key_id(keys.own.hosts));
}

/// While etcd is down, this machine may know only an older revision, which lacks a host or a field.
void require_newest(const plant::Plant& own, const plant::Plant& plant, std::uint64_t known) {
  const client::PlantStatus status = client::Client(plant, plant::Access::read_only).status();
  for (const std::optional<client::HostReport>& report : status.hosts) {
    if (!report || report->revision <= known) continue;
    // A deploy may have come between.
    if ((known = deploy::newest_known(own).number) >= report->revision) continue;
    throw std::runtime_error(fmt::format(
        "the hosts run revision {}, which this machine cannot get. The plant runs on as it is. "
        "Repeat this once it can",
        report->revision));
  }
}

/// What the file lacks of the hosts and fields that need the key, by the word of one host. Seats
/// and the places of couplers depend on earlier revisions, so they may differ from the file's.
std::string lack_of(const plant::Plant& own, const deploy::Holdings& holdings) {
  for (const std::string& host : holdings.hosts) {
    if (std::ranges::count(own.hosts, host, &plant::Host::name) == 0) return "the host " + host;
  }
  for (const auto& [name, running] : holdings.shapes) {
    const auto found = std::ranges::find(own.controllers, name, &plant::Controller::name);
    if (found == own.controllers.end()) return "the controller " + name;
    const plant::Build shape = deploy::shape_of(own, *found);
    const auto differs = [&, &running = running](const std::string& aspect) {
      return running.contains(aspect) && running.at(aspect) != shape.at(aspect);
    };
    if (differs("field")) return "the field of " + name;
    if (found->io.couplers.empty() && differs("couplers")) return "the couplers of " + name;
  }
  return "";
}

/// For hosts that run a revision, of which this machine has none.
void require_complete_file(const plant::Plant& own) {
  const deploy::Rollout hosts(own, plant::Access::read_only);
  for (const auto& [host, holdings] : hosts.holdings()) {
    const std::string lack = lack_of(own, holdings);
    if (lack.empty()) continue;
    throw std::runtime_error(fmt::format(
        "the hosts run a revision that this machine cannot get, and its description lacks {}. "
        "Repeat this once it can, or with the description that was deployed",
        lack));
  }
}

/// Until the first deploy only the hosts know what runs, since the file may have been edited.
plant::Plant plant_of_hosts() {
  plant::Plant own = deploy::read_own(plant_file, plant::every_controller).plant;
  const deploy::Revision newest = deploy::newest_known(own);
  if (!newest.description.empty()) {
    plant::Plant plant = deploy::plant_of(newest, own, plant::every_controller);
    require_newest(own, plant, newest.number);
    return plant;
  }
  const auto text = deploy::running_description(own, plant::Access::read_only);
  if (!text) return own;
  if (!text->empty()) return deploy::read_beside(own, *text, plant::every_controller);
  require_complete_file(own);
  return own;
}

/// Nothing would watch the couplers of any other.
bool has_only_known_controllers(const plant::Plant& plant, const client::HostReport& report) {
  return std::ranges::all_of(report.seats, [&](const client::SeatReport& seat) {
    return std::ranges::count(plant.controllers, seat.status.controller, &plant::Controller::id) >
           0;
  });
}

/// Nothing if no host knows.
std::optional<Duration> old_key_age(const client::PlantStatus& status, std::uint32_t controller) {
  std::optional<Duration> least;
  for (const std::optional<client::HostReport>& report : status.hosts) {
    if (!report || !report->old_key_ms.contains(controller)) continue;
    least = std::min<Duration>(least.value_or(Duration::max()),
                               report->old_key_ms.at(controller) * 1ms);
  }
  return least;
}

std::string key_file_of(const plant::Plant& plant, const plant::Controller& controller) {
  return plant::field_key_file("", plant.fields[controller.field].name);
}

std::string not_heard(const std::string& controller) {
  return fmt::format(
      "not all couplers of {} are heard. If they will have their new key, give --force",
      controller);
}

/// At the last step. Hosts then give an age only for couplers whose answers say that they take the
/// old key.
std::string awaited_of_fields(const plant::Plant& plant, const client::PlantStatus& status) {
  std::set<std::string> fields;
  std::string unheard;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    const client::ControllerStatus& seen = status.controllers[index];
    if (controller.io.segments.empty()) continue;
    if (!seen.primary || !seen.silent_couplers.empty()) unheard = controller.name;
    if (old_key_age(status, controller.id)) fields.insert(key_file_of(plant, controller));
  }
  if (fields.empty()) return force || unheard.empty() ? "" : not_heard(unheard);
  return fmt::format("couplers still take the old key. Copy each to its field again: {}",
                     fmt::join(fields, ", "));
}

/// Silence proves nothing. But a coupler that is not silent was heard within its watchdog time, so
/// if the old key was not heard for longer, it has sent with the new one. `before` is an earlier
/// look, which shows that scans have judged the couplers since.
std::string awaited_of_couplers(const plant::Plant& plant, const client::PlantStatus& status,
                                const client::PlantStatus* before) {
  std::set<std::string> fields;
  std::string unheard;
  std::string unproven;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    if (controller.io.segments.empty()) continue;
    const client::ControllerStatus& seen = status.controllers[index];
    const std::optional<Duration> age = old_key_age(status, controller.id);
    const Duration quiet = kQuiet + 3 * controller.period;
    const Duration watchdog =
        std::ranges::max_element(controller.io.couplers, {}, &CouplerMap::watchdog)->watchdog;
    const bool scans = before == nullptr || seen.cycle != before->controllers[index].cycle;
    if (age && *age < quiet) {
      fields.insert(key_file_of(plant, controller));
    } else if (!force && (!age || !seen.primary || !seen.silent_couplers.empty() || !scans)) {
      unheard = controller.name;
    } else if (age && *age < quiet + watchdog) {
      unproven = controller.name;
    }
  }
  if (!fields.empty()) {
    return fmt::format("couplers still use the old key. Copy each to its field: {}",
                       fmt::join(fields, ", "));
  }
  if (!unheard.empty()) return not_heard(unheard);
  if (unproven.empty()) return "";
  return fmt::format("the couplers of {} must be heard without the old key for their watchdog time",
                     unproven);
}

std::string awaited_of_hosts(const plant::Plant& plant, const plant::HostKeys& keys,
                             const client::PlantStatus& status) {
  std::vector<std::string> silent;
  std::vector<std::string> behind;
  for (std::size_t host = 0; host < plant.hosts.size(); ++host) {
    const std::optional<client::HostReport>& report = status.hosts[host];
    if (report && !has_only_known_controllers(plant, *report)) {
      return plant.hosts[host].name +
             " runs a controller that the description lacks. Finish the deploy, or give all hosts "
             "the same description";
    }
    if (report && has_step(*report, keys)) continue;
    (report ? behind : silent).push_back(plant.hosts[host].name);
  }
  if (!silent.empty() && (!force || silent.size() == plant.hosts.size())) {
    return fmt::format("no answer from {}", fmt::join(silent, ", "));
  }
  return behind.empty() ? "" : fmt::format("copy host.key to {}", fmt::join(behind, ", "));
}

/// What is still to be done before the next step. Empty if nothing is.
std::string awaited(const plant::Plant& plant, const plant::HostKeys& keys) {
  const client::Client client(plant, plant::Access::read_only);
  const client::PlantStatus first = client.status();
  std::string lacking = awaited_of_hosts(plant, keys, first);
  const bool couplers_change =
      keys.step == KeyStep::fields && keys.own.couplers != keys.spare.couplers;
  if (!lacking.empty()) return lacking;
  if (keys.step == KeyStep::settled && is_under_way(plant.keys_folder, keys) &&
      keys.own.couplers == keys.own.hosts) {
    return awaited_of_fields(plant, first);
  }
  if (!couplers_change) return "";
  lacking = awaited_of_couplers(plant, first, nullptr);
  if (!lacking.empty()) return lacking;
  // Just after a stall of their machines, hosts have not heard the old key for a while either.
  const Duration longest_period =
      std::ranges::max_element(plant.controllers, {}, &plant::Controller::period)->period;
  std::this_thread::sleep_for(kQuiet + longest_period);
  const client::PlantStatus second = client.status();
  lacking = awaited_of_hosts(plant, keys, second);
  return lacking.empty() ? awaited_of_couplers(plant, second, &first) : lacking;
}

void await(const plant::Plant& plant, const plant::HostKeys& keys) {
  const Instant began = Instant::clock::now();
  std::string said;
  for (std::string lacking; !(lacking = awaited(plant, keys)).empty();) {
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

/// From the step of `keys` to the end. Returns the keys that are then in use.
plant::HostKeys go_through(const std::filesystem::path& folder, plant::HostKeys keys) {
  // In the order of KeyStep.
  constexpr std::array kDoing{"4 of 4: hosts and fields drop the old key",
                              "1 of 4: hosts learn the new key", "2 of 4: fields go over to it",
                              "3 of 4: hosts go over to it"};
  for (;; keys = keys.next()) {
    fmt::print("Step {}\n", kDoing[static_cast<std::size_t>(keys.step)]);
    std::fflush(stdout);
    // A step may take long enough for a deploy to add controllers.
    const plant::Plant plant = deploy::as_healed(plant_of_hosts());
    const bool is_last = keys.step == KeyStep::settled;
    if (is_last) plant::write_secret(unfinished_mark(folder), plant::key_id(keys.own.hosts));
    plant::write_host_keys(folder, keys);
    plant::create_keys(plant);
    await(plant, keys);
    if (is_last) break;
  }
  std::filesystem::remove(unfinished_mark(folder));
  return keys;
}

int run() {
  const plant::Plant first = deploy::as_healed(plant_of_hosts());
  const std::filesystem::path& folder = first.keys_folder;
  plant::HostKeys keys = plant::read_host_keys(folder);
  const bool resumed = is_under_way(folder, keys);
  if (resumed && hosts_only && keys.own.couplers != keys.spare.couplers) {
    if (keys.step != KeyStep::announced) {
      throw InputError(
          "the couplers' keys are being replaced, and a field may have its new one. Finish that "
          "without --hosts-only");
    }
    // No field has been given a new key yet.
    keys.spare.couplers = keys.own.couplers;
  }
  if (resumed) {
    keys = go_through(folder, keys);
  } else {
    await(first, keys);
  }
  const bool couplers_left = !hosts_only && keys.own.couplers != keys.own.hosts;
  if (resumed && couplers_left) fmt::print("That kept the couplers' keys, so it begins again\n");
  if (!resumed || couplers_left) {
    keys = go_through(folder, keys.begun(hosts_only));
  } else {
    fmt::print("That ended a replacement that was begun earlier. For a newer key, repeat this\n");
  }
  fmt::print("Hosts have the key {}\n", plant::key_id(keys.own.hosts));
  if (force && keys.own.couplers == keys.own.hosts) {
    fmt::print(
        "If a field on another machine was silent, it takes the old key too, until it gets its "
        "file again\n");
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
