#include "deploy/agent/name_finder.hpp"

#include <thread>

namespace vplc::deploy {
namespace {

/// A few at a time, since every host asks.
constexpr std::size_t kNamesAtOnce = 8;
constexpr Duration kPatience = std::chrono::milliseconds(200);

}  // namespace

NameFinder::Addresses NameFinder::poll(std::shared_ptr<const plant::Plant> plant,
                                       const std::string& own_host) {
  if (!round_.valid()) {
    // Its own sockets cannot move.
    const std::string& own = plant->hosts[plant->host_index(own_host)].machine;
    std::vector<const plant::Host*> others;
    for (std::size_t count = 0; count < std::min(kNamesAtOnce, plant->hosts.size()); ++count) {
      const plant::Host& other = plant->hosts[next_host_++ % plant->hosts.size()];
      if (!other.machine.empty() && other.machine != own) others.push_back(&other);
    }
    if (others.empty() && plant::unresolved_names(*plant).empty()) return {};
    std::packaged_task<Addresses()> task([plant = std::move(plant), others] {
      Addresses found = plant::resolve_again(*plant);
      for (const plant::Host* other : others) {
        if (const auto ip = plant::moved_address(*other)) found[other->machine] = *ip;
      }
      return found;
    });
    std::future<Addresses> round = task.get_future();
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      return {};  // There is no thread to spare just now.
    }
    round_ = std::move(round);
  }
  return round_.wait_for(kPatience) == std::future_status::ready ? round_.get() : Addresses();
}

}  // namespace vplc::deploy
