#include "deploy/rollout/drain.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/bits.hpp"
#include "deploy/plan/overload.hpp"

namespace vplc::deploy {
namespace {

/// The plant if these hosts had no seats.
plant::Plant without(plant::Plant plant, const std::vector<bool>& out) {
  for (plant::Controller& controller : plant.controllers) {
    std::erase_if(controller.seats, [&](std::uint32_t host) { return out[host]; });
  }
  std::erase_if(plant.controllers, [](const auto& each) { return each.seats.empty(); });
  return plant;
}

bool lacks_program(const std::optional<client::HostReport>& report,
                   const plant::Controller& controller, const client::ControllerStatus& seen) {
  if (!report) return false;
  const bool lists_every_seat = report->pid != 0;
  const auto is_it = [&](const client::SeatReport& each) {
    return each.status.controller == controller.id;
  };
  if (lists_every_seat && std::ranges::none_of(report->seats, is_it) &&
      std::ranges::count(report->vacant, controller.id, &client::VacantSeat::controller) == 0) {
    return true;  // It has left that seat.
  }
  return seen.edition != 0 && !report->editions.empty() &&
         !std::ranges::binary_search(report->editions, seen.edition);
}

std::optional<std::string> lack_of_hosts(const plant::Plant& plant,
                                         const client::PlantStatus& status,
                                         const std::vector<bool>& out, std::uint32_t host) {
  for (const std::uint32_t index : plant.all_controllers()) {
    const plant::Controller& controller = plant.controllers[index];
    if (std::ranges::count(controller.seats, host) == 0) continue;
    std::vector<std::string_view> absent;
    std::vector<std::string_view> closed;
    std::vector<std::string_view> cut_off;
    std::vector<std::string_view> unable;
    std::vector<std::string_view> witnesses;
    for (const std::uint32_t other : controller.seats) {
      if (other == host) continue;
      if (plant.hosts[other].witness) {
        witnesses.emplace_back(plant.hosts[other].name);
      } else if (out[other]) {
        absent.emplace_back(plant.hosts[other].name);
      } else if (has_bit(controller.closed_seats, *controller.seat_of(other))) {
        closed.emplace_back(plant.hosts[other].name);
      } else if (has_bit(status.controllers[index].cut_off_seats, *controller.seat_of(other))) {
        cut_off.emplace_back(plant.hosts[other].name);
      } else if (lacks_program(status.hosts[other], controller, status.controllers[index])) {
        unable.emplace_back(plant.hosts[other].name);
      }
    }
    const std::size_t left = controller.seats.size() - absent.size() - closed.size() -
                             cut_off.size() - unable.size() - witnesses.size() - 1;
    // It may step down from two standbys to one.
    if (left > std::min(controller.standbys, 1U)) continue;
    return fmt::format(
        "{} would have no {}{}{}{}{}{}", controller.name, left == 0 ? "host" : "standby",
        absent.empty() ? "" : fmt::format(", with {} down or draining", fmt::join(absent, ", ")),
        cut_off.empty()
            ? ""
            : fmt::format(", with {} cut off from its couplers", fmt::join(cut_off, ", ")),
        unable.empty() ? "" : fmt::format(", with {} lacking its program", fmt::join(unable, ", ")),
        closed.empty() ? ""
                       : fmt::format(", since an interrupted deploy has closed its seat on {}",
                                     fmt::join(closed, ", ")),
        witnesses.empty() ? "" : fmt::format(". {} is only a witness", witnesses.front()));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> objection_to_draining(const plant::Plant& plant,
                                                 const client::PlantStatus& status,
                                                 std::uint32_t host) {
  std::vector<bool> out;
  out.reserve(status.hosts.size());
  for (const auto& report : status.hosts) out.push_back(!report || report->draining);
  if (auto objection = lack_of_hosts(plant, status, out, host)) return objection;

  out[host] = false;
  const plant::Plant before = without(plant, out);
  out[host] = true;
  const std::vector<std::string> overloads = new_overloads(before, without(plant, out));
  return overloads.empty() ? std::nullopt : std::optional(overloads.front());
}

bool only_cuts_forbid_draining(const plant::Plant& plant, client::PlantStatus status,
                               std::uint32_t host) {
  if (!objection_to_draining(plant, status, host)) return false;
  for (client::ControllerStatus& each : status.controllers) each.cut_off_seats = 0;
  return !objection_to_draining(plant, status, host);
}

std::vector<std::string> unprotected_beside(const plant::Plant& plant,
                                            const client::PlantStatus& status, std::uint32_t host) {
  std::vector<std::string> names;
  for (const std::uint32_t index : plant.all_controllers()) {
    const client::ControllerStatus& seen = status.controllers[index];
    const bool has_copy = seen.primary || seen.state == client::State::degraded;
    if (plant.controllers[index].seat_of(host) && has_copy && seen.standbys_wanted > 0 &&
        seen.standbys.empty())
      names.push_back(plant.controllers[index].name);
  }
  return names;
}

}  // namespace vplc::deploy
