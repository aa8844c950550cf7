// The commands that stop and start one controller.
#include <fmt/core.h>

#include "cli/session.hpp"

namespace vplc::cli {
namespace {

using Action = api::Reply (api::Client::*)(std::uint32_t, Duration) const;

std::string plant_file;
std::string controller_name;
bool force = false;

Command command(std::string name, std::string help, Action action) {
  const auto run = [action] {
    const Session session(plant_file, plant::Access::operate);
    const std::uint32_t controller = session.plant.controller_index(controller_name);
    const Action chosen = force ? &api::Client::force_resume : action;
    fmt::print("{}\n",
               require_done((session.client.*chosen)(controller, api::kCallTimeout)).message);
    return kDone;
  };
  return {std::move(name),
          std::move(help),
          {plant_argument(plant_file), controller_argument(controller_name)},
          run};
}

Command resume_command() {
  Command resume = command("resume", "Restart a lost or faulted controller, and say what was lost",
                           &api::Client::resume);
  resume.arguments.push_back(
      {"--force", &force,
       "Go on from an old state, or none, while a host that may have a newer is down"});
  return resume;
}

const Registration kStop(command("stop", "Pause a controller's program, with its outputs safe",
                                 &api::Client::stop));
const Registration kStart(command("start", "Let a stopped controller go on", &api::Client::start));
const Registration kResume(resume_command());

}  // namespace
}  // namespace vplc::cli
