#include "deploy/rollout/given_up.hpp"

#include <fmt/ranges.h>

#include "deploy/plan/device_moves.hpp"
#include "deploy/rollout/field_call.hpp"

namespace vplc::deploy {
namespace {

/// The hosts that may drive a device which the newest revision has taken from that controller.
std::vector<std::string> doubted_hosts(const Proposal& proposal, Rollout& hosts,
                                       const std::string& name) {
  const plant::Plant& plant = proposal.before;
  const client::PlantStatus& status = hosts.settled_status();
  const auto has_followed = [&](std::uint32_t host) {
    const auto said = hosts.holdings().find(host);
    if (said == hosts.holdings().end() || !status.hosts[host]) return false;
    const auto tries_on = [&](const client::SeatReport& seat) {
      return seat.status.controller == plant::controller_id(name) && seat.status.owes_removed;
    };
    return said->second.revision >= proposal.newest.number &&
           std::ranges::count(said->second.outdated, name) == 0 &&
           std::ranges::none_of(status.hosts[host]->seats, tries_on);
  };
  const bool is_there = plant.has_controller(plant::controller_id(name));
  if (is_there) {
    const auto primary = status.controllers[plant.controller_index(name)].primary;
    if (primary && has_followed(*primary)) return {};
  }
  const std::vector<std::string>& seats = proposal.newest.placements.at(name).seats;
  std::vector<std::string> doubted;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    if (std::ranges::count(seats, plant.hosts[host].name) > 0 && !has_followed(host))
      doubted.push_back(plant.hosts[host].name);
  }
  // A lease takes a majority of the seats, and the others have given theirs up.
  if (!is_there && 2 * doubted.size() < seats.size()) return {};
  return doubted;
}

}  // namespace

DevicesByController give_up_devices(const Proposal& proposal) {
  DevicesByController held = proposal.newest.given_up;
  const auto wanted = [&] { return given_up_between(proposal.before, proposal.after, held); };
  if (proposal.options.stopped) return wanted();
  std::string lines;
  const auto are_free = [&](Rollout& hosts) {
    std::erase_if(
        held, [&](const auto& each) { return doubted_hosts(proposal, hosts, each.first).empty(); });
    lines.clear();
    for (const auto& [name, places] : used_anywhere(wanted(), proposal.after)) {
      lines += fmt::format(
          "\n  {} may still write to {} from {}. Let those hosts answer and read the revisions, "
          "or first replace any that is dead. If the device is off, switch it on so that it can "
          "take its safe values",
          name, fmt::join(places, ", "), fmt::join(doubted_hosts(proposal, hosts, name), ", "));
    }
    return lines.empty();
  };
  if (!are_free(*proposal.rollout)) {
    require_one_master([&] {
      Rollout hosts(proposal.before);
      are_free(hosts);
      return lines;
    });
  }
  return wanted();
}

}  // namespace vplc::deploy
