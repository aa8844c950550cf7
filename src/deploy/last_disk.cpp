#include "deploy/last_disk.hpp"

#include <algorithm>
#include <map>

namespace vplc::deploy {
namespace {

using Names = std::set<std::string>;

/// By the controller's name.
std::map<std::string, Names> hosts_in(const plant::Plant& plant) {
  std::map<std::string, Names> hosts;
  for (const plant::Controller& controller : plant.controllers) {
    Names& names = hosts[controller.name];
    for (const std::uint32_t host : controller.seats) names.insert(plant.hosts[host].name);
  }
  return hosts;
}

bool is_among(const Newcomers& newcomers, const std::string& controller, const std::string& host) {
  const auto found = newcomers.find(controller);
  return found != newcomers.end() && found->second.contains(host);
}

}  // namespace

std::set<std::string> left_on_one_disk(const plant::Plant& before, const plant::Plant& after,
                                       const Newcomers& newcomers) {
  const auto old = hosts_in(before);
  Names names;
  for (const auto& [controller, hosts] : hosts_in(after)) {
    const auto had = old.find(controller);
    if (had == old.end()) continue;
    std::size_t staying = 0;
    std::size_t knowing = 0;
    for (const std::string& host : had->second) {
      if (!hosts.contains(host)) continue;
      ++staying;
      if (!is_among(newcomers, controller, host)) ++knowing;
    }
    if (staying > 0 && staying < had->second.size() && knowing <= 1) names.insert(controller);
  }
  return names;
}

Newcomers newcomers_after(const plant::Plant& before, const plant::Plant& after,
                          const Newcomers& newcomers) {
  const auto old = hosts_in(before);
  Newcomers next;
  for (const auto& [controller, hosts] : hosts_in(after)) {
    const auto had = old.find(controller);
    if (had == old.end()) continue;
    for (const std::string& host : hosts) {
      if (!had->second.contains(host) || is_among(newcomers, controller, host))
        next[controller].insert(host);
    }
  }
  return next;
}

void note_joins(const Revision& running, std::uint64_t number, Revision& next) {
  next.joined.clear();
  for (const auto& [controller, hosts] : next.newcomers) {
    for (const std::string& host : hosts) {
      const bool stays = is_among(running.newcomers, controller, host);
      next.joined[controller][host] = stays ? joined_in(running, controller, host) : number;
    }
  }
}

std::uint64_t joined_in(const Revision& revision, const std::string& controller,
                        const std::string& host) {
  const auto hosts = revision.joined.find(controller);
  return hosts != revision.joined.end() && hosts->second.contains(host) ? hosts->second.at(host)
                                                                        : 0;
}

}  // namespace vplc::deploy
