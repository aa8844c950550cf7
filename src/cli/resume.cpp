// The commands that stop and start one controller.
#include <fmt/core.h>

#include "cli/session.hpp"

namespace vplc::cli {
namespace {

using Action = api::Reply (api::Client::*)(std::uint32_t, Duration) const;

std::string plant_file;
std::string controller_name;

Command command(std::string name, std::string help, Action action) {
  const auto run = [action] {
    const Session session(plant_file, plant::Access::operate);
    const std::uint32_t controller = session.plant.controller_index(controller_name);
    fmt::print("{}\n",
               require_done((session.client.*action)(controller, api::kCallTimeout)).message);
    return kDone;
  };
  return {std::move(name),
          std::move(help),
          {plant_argument(plant_file), controller_argument(controller_name)},
          run};
}

const Registration kStop(command("stop", "Pause a controller's program, with its outputs safe",
                                 &api::Client::stop));
const Registration kStart(command("start", "Let a stopped controller go on", &api::Client::start));
const Registration kResume(command("resume",
                                   "Restart a lost or faulted controller, and say what was lost",
                                   &api::Client::resume));

}  // namespace
}  // namespace vplc::cli
