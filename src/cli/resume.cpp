// The commands that stop and start controllers.
#include <fmt/core.h>

#include <atomic>

#include "base/error.hpp"
#include "base/parallel.hpp"
#include "cli/session.hpp"

namespace vplc::cli {
namespace {

using Action = client::Reply (client::Client::*)(std::uint32_t, Duration) const;

/// Each mostly waits for its controller's scans, so the number of CPUs has no bearing.
constexpr std::size_t kResumesAtOnce = 24;

std::string plant_file;
std::string controller_name;
bool all_lost = false;
bool force = false;

client::Reply ask(const Session& session, Action action, std::uint32_t controller) {
  return require_done((session.client.*action)(controller, client::kCallTimeout));
}

int ask_one(Action action) {
  const Session session(plant_file, plant::Access::operate);
  fmt::print("{}\n", ask(session, action, session.plant.controller_index(controller_name)).message);
  return kDone;
}

/// One that is refused holds up no other.
int resume_lost(Action action) {
  const Session session(plant_file, plant::Access::operate);
  client::PlantStatus status = session.client.status();
  if (!status.refusals.empty()) throw std::runtime_error(status.refusals.front());
  if (std::ranges::none_of(status.hosts, &std::optional<client::HostReport>::has_value)) {
    throw std::runtime_error("no host answers. Start the hosts first");
  }
  client::mark_undeployed(session.plant, status);
  std::vector<std::uint32_t> lost;
  std::size_t starting = 0;
  for (const std::uint32_t controller : session.plant.all_controllers()) {
    const client::State state = status.controllers[controller].state;
    if (state == client::State::lost) lost.push_back(controller);
    if (state == client::State::starting) ++starting;
  }
  // Hosts that were only slow to answer make a controller seem lost. A restart leaves it as it is.
  std::atomic<std::size_t> not_lost = 0;
  std::atomic<std::size_t> resumed = 0;
  const auto resume_one = [&](std::size_t at) {
    const std::string& name = session.plant.controllers[lost[at]].name;
    try {
      const client::Reply reply = ask(session, action, lost[at]);
      fmt::print("{}: {}\n", name, reply.message);
      ++(reply.not_lost ? not_lost : resumed);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "vplc: {}: {}\n", name, error.what());
    }
  };
  in_parallel(lost.size(), resume_one, kResumesAtOnce);
  fmt::print("Lost controllers resumed: {} of {}\n", resumed.load(), lost.size() - not_lost);
  if (starting > 0) {
    throw std::runtime_error(fmt::format(
        "controllers that are still starting, and may turn out lost: {}. Run this again",
        starting));
  }
  return resumed + not_lost == lost.size() ? kDone : kFailed;
}

int resume() {
  if (all_lost != controller_name.empty()) throw InputError("give either a controller or --lost");
  using client::Client;
  if (all_lost) return resume_lost(force ? &Client::force_restart : &Client::restart);
  return ask_one(force ? &Client::force_resume : &Client::resume);
}

Command command(std::string name, std::string help, Action action) {
  return {std::move(name),
          std::move(help),
          {plant_argument(plant_file), controller_argument(controller_name)},
          [action] { return ask_one(action); }};
}

const Registration kStop(command("stop", "Pause a controller's program, with its outputs safe",
                                 &client::Client::stop));
const Registration kStart(command("start", "Let a stopped controller go on",
                                  &client::Client::start));
const Registration kResume({
    "resume",
    "Restart a lost or faulted controller, and say what was lost",
    {
        plant_argument(plant_file),
        {"CONTROLLER", &controller_name, "The controller's name"},
        {"--lost", &all_lost, "Every lost controller, as after a power cut"},
        {"--force", &force,
         "Go on while one of its hosts is down, and give up any write that only that host has"},
    },
    resume,
});

}  // namespace
}  // namespace vplc::cli
