#include "plant/placement/rooms.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/random.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::plant {
namespace {

using Hosts = std::vector<std::uint32_t>;

std::map<std::string_view, std::size_t> hosts_by_rack(const Plant& plant) {
  std::map<std::string_view, std::size_t> racks;
  for (const Host& host : plant.hosts) {
    if (!host.witness) ++racks[host.rack];
  }
  return racks;
}

/// The hosts that it lacks, in an order of its own, so that controllers spread over them.
Hosts others_for(const Plant& plant, const Controller& controller, const Hosts& had) {
  std::map<std::pair<std::uint64_t, std::string_view>, std::uint32_t> by_score;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    const std::string& name = plant.hosts[host].name;
    if (std::ranges::count(had, host) == 0)
      by_score[{Random(controller_id(name) ^ controller.id).next(), name}] = host;
  }
  Hosts others;
  for (const auto& [score, host] : by_score) others.push_back(host);
  return others;
}

bool can_stop_with(const Plant& plant, const Controller& controller, std::string_view rack) {
  std::set<std::string_view> racks;
  std::size_t dead = 0;
  std::size_t copies_left = 0;
  std::size_t keepers_left = 0;
  for (std::size_t rank = 0; rank < controller.seats.size(); ++rank) {
    const Host& host = plant.hosts[controller.seats[rank]];
    racks.insert(host.rack);
    if (host.rack == rack) {
      ++dead;
    } else if (!host.witness) {
      ++keepers_left;
      if (rank <= usual_standbys(controller)) ++copies_left;
    }
  }
  if (dead == 0) return false;
  if (copies_left == 0 || (controller.stop_on_standby_loss && keepers_left < 2)) return true;
  // With no couplers its hosts vote: all of three, and otherwise one that may be in either rack.
  return controller.io.segments.empty() && racks.size() < 3 &&
         (controller.seats.size() != 3 || dead > 1);
}

}  // namespace

bool has_witness(const Plant& plant) {
  return std::ranges::any_of(plant.hosts, &Host::witness);
}

void seat_witness(const Plant& plant, const Controller& controller, Hosts& hosts) {
  const auto keeps_copies = [&](std::uint32_t host) { return !plant.hosts[host].witness; };
  if (!has_witness(plant)) return;
  if (controller.pinned) {
    std::stable_partition(hosts.begin(), hosts.end(), keeps_copies);
    return;
  }
  const std::size_t most =
      controller.standbys == 0 || controller.io.is_direct() ? 1 + controller.standbys : 4;
  const std::size_t most_in_a_rack = hosts_by_rack(plant).size() > 1 ? (most + 1) / 2 : most;
  Hosts candidates = std::exchange(hosts, {});
  std::ranges::copy(others_for(plant, controller, candidates), std::back_inserter(candidates));
  std::map<std::string_view, std::size_t> in_rack;
  for (const std::uint32_t host : candidates) {
    if (!keeps_copies(host) || hosts.size() == most) continue;
    if (in_rack[plant.hosts[host].rack]++ < most_in_a_rack) hosts.push_back(host);
  }
  if (controller.standbys == 0) return;
  // The first standby is in another rack than the primary.
  const auto apart = std::ranges::find_if(hosts, [&](std::uint32_t host) {
    return plant.hosts[host].rack != plant.hosts[hosts[0]].rack;
  });
  if (apart != hosts.end()) std::rotate(hosts.begin() + 1, apart, apart + 1);
  hosts.push_back(*std::ranges::find_if_not(candidates, keeps_copies));
}

void set_tie_breaker_apart(const Plant& plant, const Controller& controller, Hosts& hosts) {
  if (!has_seat_for_tie_breaker(controller) || hosts.size() != kMostSeatsWithDevices ||
      plant.hosts[hosts.back()].witness)
    return;
  const auto rack_of = [&](std::uint32_t host) -> const std::string& {
    return plant.hosts[host].rack;
  };
  const auto is_alone = [&](std::uint32_t host) {
    return std::ranges::count(hosts, rack_of(host), rack_of) == 1;
  };
  const auto is_apart = [&](std::uint32_t host) { return rack_of(host) != rack_of(hosts[0]); };
  // Some standby must be in another rack than the primary.
  if (std::ranges::count_if(hosts, is_apart) < 2) return;
  const auto alone = std::find_if(hosts.rbegin(), hosts.rend() - 1, is_alone);
  if (alone == hosts.rend() - 1) return;
  std::rotate(alone.base() - 1, alone.base(), hosts.end());
  if (!is_apart(hosts[1])) std::swap(hosts[1], hosts[2]);
}

std::vector<std::string> losses_of_racks(const Plant& plant) {
  std::map<std::string_view, std::size_t> racks = hosts_by_rack(plant);
  const bool lacks_third = racks.size() == 2 && !has_witness(plant);
  std::vector<std::string> losses;
  for (const auto& [rack, hosts] : racks) {
    if (racks.size() < 2 || hosts < 2) continue;
    std::vector<std::string_view> names;
    bool lacks_votes = false;
    for (const Controller& each : plant.controllers) {
      if (!can_stop_with(plant, each, rack)) continue;
      names.push_back(each.name);
      lacks_votes = lacks_votes || (each.io.segments.empty() && each.standbys > 0);
    }
    if (names.empty()) continue;
    losses.push_back(fmt::format(
        "the loss of rack {} can stop {}{}", rack, fmt::join(names, ", "),
        lacks_votes && lacks_third ? ". Add a host with `witness = true` in a third place" : ""));
  }
  return losses;
}

}  // namespace vplc::plant
