#include <fmt/core.h>

#include "plant/placement/placement.hpp"

namespace vplc::plant {

std::vector<std::string> needs_of_a_third_host(const Plant& plant) {
  std::vector<std::string> needs;
  for (const Controller& controller : plant.controllers) {
    if (!controller.io.segments.empty() && plant.hosts.size() != 2) continue;
    if (usual_standbys(controller) == 0 || seats_due(plant, controller) != 2) continue;
    if (controller.io.segments.empty()) {
      needs.push_back(
          fmt::format("{} has no couplers, so only a third host could let its standby take over. "
                      "Give it a third host, a coupler or `standbys = 0`",
                      controller.name));
    }
    if (plant.hosts.size() != 2) continue;
    for (const IncomingLink& link : controller.links.incoming) {
      if (!link.is_vital()) continue;
      needs.push_back(
          fmt::format("a cut between the hosts could stop {}, which waits for its link from {}.{}. "
                      "Add a host, or give the link `valid`, `substitute` or `hold_inputs`",
                      controller.name, link.sender, link.from));
    }
  }
  return needs;
}

}  // namespace vplc::plant
