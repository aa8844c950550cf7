#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "cli/survey.hpp"
#include "deploy/plan/silent_hosts.hpp"
#include "deploy/rollout/hold.hpp"
#include "plant/placement/exposure.hpp"
#include "replica/state/members.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

/// Longer than a host takes with devices that do not answer and a disk that hangs.
constexpr Duration kLongestAnswer = 45s;
/// A UPS cannot wait for long.
constexpr Duration kLongestTakeover = 5s;
/// A host that answers for longer after its shutdown has probably been started again.
constexpr Duration kLongestExit = 10s;
/// For a host's process to open its port, or for a supervisor to start it again.
constexpr Duration kLongestBoot = 10s;

std::string plant_file;

bool awaits_takeover(const client::ControllerStatus& seen) {
  return !seen.primary && seen.state == client::State::degraded;
}

client::PlantStatus status_after_takeovers(const Session& session, client::PlantStatus status) {
  const Instant deadline = Instant::clock::now() + kLongestTakeover;
  while (std::ranges::any_of(status.controllers, awaits_takeover) &&
         Instant::clock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
    status = session.client.status();
  }
  client::mark_undeployed(session.plant, status);
  return status;
}

/// Only a primary ends a run, so no host's answer speaks for these. Returns whether there are any.
bool tell_of_runs_with_no_primary(const plant::Plant& plant, const client::PlantStatus& status) {
  bool any = false;
  for (const std::uint32_t index : plant.all_controllers()) {
    const client::ControllerStatus& seen = status.controllers[index];
    if (seen.state != client::State::lost && !awaits_takeover(seen)) continue;
    const plant::Controller& controller = plant.controllers[index];
    fmt::print(stderr,
               "vplc: {} had no primary to end its run. Unless it was shut down before, it may "
               "need `vplc resume`{}\n",
               controller.name,
               controller.io.is_direct() ? ", and its devices' outputs may still be on" : "");
    any = true;
  }
  return any;
}

void tell_of_forces(const plant::Plant& plant, const client::PlantStatus& status) {
  for (const std::uint32_t index : plant.all_controllers()) {
    if (status.controllers[index].forces == 0) continue;
    fmt::print("{} loses its forces, and so comes back stopped\n", plant.controllers[index].name);
  }
}

/// Stops the hosts of one plant, and keeps what is known of each.
class Shutdown {
 public:
  /// `before` is the plant as the command has found it. Both must outlive this.
  Shutdown(const Session& session, const client::PlantStatus& before)
      : session_(session), plant_(session.plant), before_(before), status_(before) {}

  /// Returns whether all have ended in order, and no other can be running a machine.
  bool run() {
    stop_all();
    // With no host up there was nothing to shut down, and the next boot is the plant's start.
    if (has_stopped_a_host_) hold_for_late_hosts();
    const std::map<std::uint32_t, std::string> doubts = doubts_of_unasked();
    for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host) {
      const std::string& name = plant_.hosts[host].name;
      if (doubts.contains(host)) {
        complain(fmt::format("{} may still be running: {}", name, doubts.at(host)));
      } else if (!asked_.contains(host)) {
        fmt::print("{} was not running\n", name);
      } else if (ended_.contains(host) && answers(host)) {
        complain(name + " may still be running: it answers after its shutdown");
      }
      heirs_.erase(name);
    }
    for (const std::string& name : heirs_)
      complain(name + " is still running, and is not in the plant as this machine knows it");
    tell_of_failed_disks();
    return is_clean_;
  }

 private:
  [[nodiscard]] bool answers(std::uint32_t host) const { return status_.hosts[host].has_value(); }

  void complain(const std::string& text) {
    fmt::print(stderr, "vplc: {}\n", text);
    is_clean_ = false;
  }

  /// All at once, or those that go first would hand their controllers to the others.
  void stop(const std::set<std::uint32_t>& hosts) {
    std::map<std::uint32_t, std::future<client::Reply>> replies;
    for (const std::uint32_t host : hosts) {
      replies[host] = std::async(std::launch::async, [this, host] {
        return session_.client.shut_down(host, kLongestAnswer);
      });
    }
    for (auto& [host, coming] : replies) {
      const std::string& name = plant_.hosts[host].name;
      const client::Reply reply = coming.get();
      if (reply.done()) ended_.insert(host);
      if (reply.done() && reply.unsaved) failed_disks_.insert(host);
      if (reply.done() && !reply.was_stopping) has_stopped_a_host_ = true;
      heirs_.insert(reply.values.begin(), reply.values.end());
      if (!reply.done()) {
        complain(fmt::format("{} may still be running: {}", name, reply.message));
      } else if (!reply.message.empty()) {
        complain(reply.message);
      } else {
        fmt::print("{} is shut down\n", name);
      }
    }
  }

  /// A host that was starting may have been handed a controller meanwhile, or may start one. So
  /// this looks again until none answers, and waits for those that could start one.
  void stop_all() {
    const Instant booted_by = Instant::clock::now() + kLongestBoot;
    for (Instant exited_by;; status_ = session_.client.status()) {
      std::set<std::uint32_t> found;
      for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host) {
        if (!status_.not_running.contains(host) && asked_.insert(host).second) found.insert(host);
      }
      if (!found.empty()) {
        stop(found);
        exited_by = Instant::clock::now() + kLongestExit;
        continue;
      }
      const Instant now = Instant::clock::now();
      const bool awaits_exit =
          std::ranges::any_of(ended_, [&](auto host) { return answers(host); });
      const bool awaits_boot = has_stopped_a_host_ && !startable().empty();
      if (!(awaits_exit && now < exited_by) && !(awaits_boot && now < booted_by)) return;
      std::this_thread::sleep_for(100ms);
    }
  }

  /// A controller starts by itself only if most of its disks can show that its run has ended.
  void tell_of_failed_disks() {
    for (const std::uint32_t index : plant_.all_controllers()) {
      const plant::Controller& controller = plant_.controllers[index];
      std::vector<std::string> names;
      for (const std::uint32_t host : controller.seats) {
        if (failed_disks_.contains(host)) names.push_back(plant_.hosts[host].name);
      }
      if (names.empty() || 2 * names.size() < controller.seats.size()) continue;
      complain(fmt::format("{} may need `vplc resume`, since the disks of {} take no writes",
                           controller.name, fmt::join(names, ", ")));
    }
  }

  /// A host that boots cannot tell a shutdown that it has missed from one that is over. So what
  /// such hosts could start begins stopped, whenever they come.
  void hold_for_late_hosts() {
    std::set<std::string> names;
    for (const std::uint32_t index : startable()) names.insert(plant_.controllers[index].name);
    if (names.empty()) return;
    try {
      deploy::record_holds(deploy::read_own(plant_file, plant::every_controller), names);
    } catch (const std::runtime_error& error) {
      return complain(
          fmt::format("no revision could keep {} stopped: {}", *names.begin(), error.what()));
    }
    for (const std::string& name : names)
      fmt::print("{} comes back stopped, since most of its hosts have missed this\n", name);
  }

  /// The controllers that the hosts which have never answered would start, if they are only
  /// booting.
  [[nodiscard]] std::vector<std::uint32_t> startable() const {
    std::vector<std::uint32_t> found;
    for (const std::uint32_t index : plant_.all_controllers()) {
      const plant::Controller& controller = plant_.controllers[index];
      const client::ControllerStatus& seen = before_.controllers[index];
      // Any majority knows of a run that was under way, and lacks its end.
      if ((seen.primary && !controller.restarts_unasked) || seen.state == client::State::undeployed)
        continue;
      std::uint64_t all = 0;
      std::uint64_t unasked = 0;
      for (const std::uint32_t host : controller.seats) {
        all |= plant::seat_mask(controller, host);
        if (!asked_.contains(host)) unasked |= plant::seat_mask(controller, host);
      }
      // Only a primary names the members. Seats that a deploy has added may have joined, or not.
      const auto are_most_of = [&](std::uint64_t set) {
        return replica::Members::is_majority_of(unasked, set);
      };
      if (seen.counted_seats != 0
              ? !are_most_of(seen.counted_seats)
              : !are_most_of(all) && !are_most_of(all & ~controller.uncounted_seats) &&
                    !are_most_of(all & ~controller.closed_seats))
        continue;
      found.push_back(index);
    }
    return found;
  }

  /// A refused connection alone does not show that a host is off, or that it stays so.
  [[nodiscard]] std::map<std::uint32_t, std::string> doubts_of_unasked() const {
    std::map<std::uint32_t, std::string> doubts;
    std::set<std::uint32_t> others;
    for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host) {
      if (asked_.contains(host)) continue;
      if (heirs_.contains(plant_.hosts[host].name)) {
        doubts[host] = "it refuses connections, but other hosts have left controllers with it";
      } else {
        others.insert(host);
      }
    }
    for (const std::uint32_t host : deploy::seen_running(plant_, others))
      doubts[host] = "it runs, but a firewall turns calls away";
    for (const std::uint32_t index : startable()) {
      const plant::Controller& controller = plant_.controllers[index];
      for (const std::uint32_t host : controller.seats) {
        if (asked_.contains(host)) continue;
        doubts.try_emplace(host,
                           fmt::format("if it is only booting, it may yet start {}. Switch it "
                                       "off, or repeat this once it is up",
                                       controller.name));
      }
    }
    return doubts;
  }

  const Session& session_;
  const plant::Plant& plant_;
  const client::PlantStatus& before_;
  client::PlantStatus status_;
  std::set<std::uint32_t> asked_;
  std::set<std::uint32_t> ended_;
  std::set<std::uint32_t> failed_disks_;
  /// The hosts that others have left their controllers with, by name.
  std::set<std::string> heirs_;
  /// One that was not stopping anyway. Otherwise the silent hosts have only been quicker to end.
  bool has_stopped_a_host_ = false;
  bool is_clean_ = true;
};

int run() {
  const Survey survey = survey_plant(plant_file, plant::Access::operate);
  const Session& session = *survey.session;
  const client::PlantStatus status = status_after_takeovers(session, survey.status);
  for (std::size_t host = 0; host < status.hosts.size(); ++host) {
    if (!status.hosts[host] || !status.hosts[host]->release.starts_with("0.7.")) continue;
    throw std::runtime_error(fmt::format(
        "{} runs vplc {}, which has no such call. Nothing is shut down. Stop each host on its own "
        "machine",
        session.plant.hosts[host].name, status.hosts[host]->release));
  }
  const bool is_clean = Shutdown(session, status).run();
  tell_of_forces(session.plant, status);
  const bool lacked_primary = tell_of_runs_with_no_primary(session.plant, status);
  survey.require_no_doubt();
  if (lacked_primary || !is_clean) return kFailed;
  fmt::print("No host runs. The servers{} may be switched off\n",
             session.plant.fields.empty() ? "" : " and the fields");
  return kDone;
}

const Registration kShutdown({
    "shutdown",
    "End every controller's run with safe outputs and saved values, and stop all hosts",
    {plant_argument(plant_file)},
    run,
});

}  // namespace
}  // namespace vplc::cli
