#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "cli/session.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

/// Longer than a host takes with devices that do not answer and a disk that hangs.
constexpr Duration kLongestAnswer = 45s;
/// A UPS cannot wait for long.
constexpr Duration kLongestTakeover = 5s;
/// A host that answers for longer after its shutdown has probably been started again.
constexpr Duration kLongestExit = 10s;

std::string plant_file;

bool awaits_takeover(const client::ControllerStatus& seen) {
  return !seen.primary && seen.state == client::State::degraded;
}

client::PlantStatus status_after_takeovers(const Session& session) {
  const Instant deadline = Instant::clock::now() + kLongestTakeover;
  for (;; std::this_thread::sleep_for(100ms)) {
    client::PlantStatus status = session.client.status();
    if (std::ranges::none_of(status.controllers, awaits_takeover) ||
        Instant::clock::now() >= deadline) {
      client::mark_undeployed(session.plant, status);
      return status;
    }
  }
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

/// Returns whether each of them has ended in order.
bool shut_down(const Session& session, const std::set<std::uint32_t>& hosts,
               std::set<std::uint32_t>& ended) {
  // All at once, or those that go first would hand their controllers to the others.
  std::map<std::uint32_t, std::future<client::Reply>> replies;
  for (const std::uint32_t host : hosts) {
    replies[host] = std::async(
        std::launch::async, [&, host] { return session.client.shut_down(host, kLongestAnswer); });
  }
  bool is_clean = true;
  for (auto& [host, coming] : replies) {
    const std::string& name = session.plant.hosts[host].name;
    const client::Reply reply = coming.get();
    if (reply.done()) ended.insert(host);
    if (!reply.done()) {
      fmt::print(stderr, "vplc: {} may still be running: {}\n", name, reply.message);
    } else if (!reply.message.empty()) {
      fmt::print(stderr, "vplc: {}\n", reply.message);
    } else {
      fmt::print("{} is shut down\n", name);
    }
    is_clean = is_clean && reply.done() && reply.message.empty();
  }
  return is_clean;
}

/// A host that was starting may have been handed a controller meanwhile, so this looks again until
/// none answers. Returns whether all have ended in order.
bool shut_down_all(const Session& session, client::PlantStatus status) {
  std::set<std::uint32_t> asked;
  std::set<std::uint32_t> ended;
  const auto answers = [&](std::uint32_t host) { return status.hosts[host].has_value(); };
  bool is_clean = true;
  for (Instant deadline;; status = session.client.status()) {
    std::set<std::uint32_t> found;
    for (std::uint32_t host = 0; host < status.hosts.size(); ++host) {
      if (!status.not_running.contains(host) && asked.insert(host).second) found.insert(host);
    }
    if (!found.empty()) {
      is_clean = shut_down(session, found, ended) && is_clean;
      deadline = Instant::clock::now() + kLongestExit;
    } else if (std::ranges::any_of(ended, answers) && Instant::clock::now() < deadline) {
      std::this_thread::sleep_for(100ms);
    } else {
      break;
    }
  }
  for (std::uint32_t host = 0; host < status.hosts.size(); ++host) {
    const std::string& name = session.plant.hosts[host].name;
    if (!asked.contains(host)) {
      fmt::print("{} was not running\n", name);
    } else if (ended.contains(host) && answers(host)) {
      fmt::print(stderr, "vplc: {} may still be running: it answers after its shutdown\n", name);
      is_clean = false;
    }
  }
  return is_clean;
}

int run() {
  const Session session(plant_file, plant::Access::operate);
  const client::PlantStatus status = status_after_takeovers(session);
  for (std::size_t host = 0; host < status.hosts.size(); ++host) {
    if (!status.hosts[host] || !status.hosts[host]->release.starts_with("0.7.")) continue;
    throw std::runtime_error(fmt::format(
        "{} runs vplc {}, which has no such call. Nothing is shut down. Stop each host on its own "
        "machine",
        session.plant.hosts[host].name, status.hosts[host]->release));
  }
  const bool is_clean = shut_down_all(session, status);
  if (tell_of_runs_with_no_primary(session.plant, status) || !is_clean) return kFailed;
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
