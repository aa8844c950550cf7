#include "deploy/last_disk.hpp"

#include <algorithm>
#include <map>

namespace vplc::deploy {

std::set<std::string> left_on_one_disk(const plant::Plant& before, const plant::Plant& after) {
  std::map<std::string, const plant::Controller*> old;
  for (const plant::Controller& each : before.controllers) old[each.name] = &each;
  std::set<std::string> names;
  for (const plant::Controller& controller : after.controllers) {
    const auto found = old.find(controller.name);
    if (found == old.end() || found->second->seats.size() < 2) continue;
    const auto stays = [&](std::uint32_t host) {
      return std::ranges::any_of(controller.seats, [&](std::uint32_t other) {
        return after.hosts[other].name == before.hosts[host].name;
      });
    };
    if (std::ranges::count_if(found->second->seats, stays) == 1) names.insert(controller.name);
  }
  return names;
}

}  // namespace vplc::deploy
