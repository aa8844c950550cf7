#include "deploy/plan/rebalance.hpp"

#include <algorithm>

namespace vplc::deploy {
namespace {

using replica::Role;

bool in_service(const std::optional<client::HostReport>& host) {
  return host && !host->draining;
}

enum class Seats : std::uint8_t { open, closed };

/// As for a host that is removed: no start is under way, the seat holds nothing that the
/// controller depends on, and every host is there to learn of its new address.
bool may_move(const plant::Plant& plant, const client::PlantStatus& status, std::uint32_t index,
              const std::string& giver, Seats seats) {
  const plant::Controller& controller = plant.controllers[index];
  const client::ControllerStatus& seen = status.controllers[index];
  const auto serves = [&](std::uint32_t host) { return in_service(status.hosts[host]); };
  if (!seen.primary || seen.standbys.empty() || seen.unaware || seen.writes_unsaved ||
      !std::ranges::all_of(controller.seats, serves))
    return false;
  if (giver.empty()) return true;
  const auto known = std::ranges::find(plant.hosts, giver, &plant::Host::name);
  if (known == plant.hosts.end()) return false;
  const std::uint32_t host = known - plant.hosts.begin();
  // One of two standbys leaves once its seat is closed.
  if (seats == Seats::open && seen.standbys.size() > 1 && host != seen.primary) return true;
  const std::optional<client::HostReport>& report = status.hosts[host];
  return report && std::ranges::count(seen.members, host) == 0 &&
         std::ranges::none_of(report->seats, [&](const client::SeatReport& seat) {
           const Role role = seat.status.role;
           return seat.status.controller == controller.id &&
                  (role >= Role::standby || role == Role::lost);
         });
}

}  // namespace

Rebalancing plan_rebalancing(const Reshaping& change, const plant::Plant& from,
                             const plant::Plant& to, const client::PlantStatus& status,
                             Takers takers) {
  if (takers == Takers::none || !change.need_stop.empty()) return {};
  std::vector<std::string> hosts = change.added_hosts;
  for (std::uint32_t host = 0; takers == Takers::all_hosts && host < from.hosts.size(); ++host) {
    const std::string& name = from.hosts[host].name;
    if (in_service(status.hosts[host]) && std::ranges::count(change.removed_hosts, name) == 0) {
      hosts.push_back(name);
    }
  }
  if (hosts.empty()) return {};
  std::map<std::string, std::uint32_t> unchanged;
  for (std::uint32_t index = 0; index < from.controllers.size(); ++index) {
    unchanged[from.controllers[index].name] = index;
  }
  for (const auto* names : {&change.rebuilt, &change.reseated}) {
    for (const std::string& name : *names) unchanged.erase(name);
  }
  // An added host may be yet to be set up, and these need three hosts to outlive a death.
  const auto must_wait = [&](const plant::Controller& each, const std::string& giver) {
    return (!change.changes_seats_live || !giver.empty()) && !change.added_hosts.empty() &&
           each.seats.size() == 3 && each.standbys > 0 &&
           (each.io.segments.empty() || each.stop_on_standby_loss);
  };
  const auto share_out = [&](bool by_status) {
    return deploy::share_out(
        to, change.placements, hosts, [&](const std::string& name, const std::string& giver) {
          const auto found = unchanged.find(name);
          return found != unchanged.end() &&
                 (!by_status || (!must_wait(from.controllers[found->second], giver) &&
                                 may_move(from, status, found->second, giver, Seats::open)));
        });
  };
  Rebalancing plan{share_out(true)};
  plan.held_back = share_out(false).size() > plan.moves.size();
  return plan;
}

bool is_vacating(const Rebalancing& plan, const plant::Plant& from,
                 const client::PlantStatus& status) {
  return std::ranges::any_of(plan.moves, [&](const Move& move) {
    const std::uint32_t index = from.controller_index(move.controller);
    return may_move(from, status, index, "", Seats::closed) &&
           !may_move(from, status, index, move.giver, Seats::closed);
  });
}

void confirm(Rebalancing& plan, const plant::Plant& from, const client::PlantStatus& status) {
  const std::size_t dropped = std::erase_if(plan.moves, [&](const Move& move) {
    return !may_move(from, status, from.controller_index(move.controller), move.giver,
                     Seats::closed);
  });
  plan.held_back = plan.held_back || dropped > 0;
}

}  // namespace vplc::deploy
