#include "deploy/heal/amendment.hpp"

#include <algorithm>

#include "base/bits.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

/// A Past goes by the numbers of seats. A newcomer has had its seat since the last move.
void renumber(Past& past, const std::vector<std::string>& before,
              const std::vector<std::string>& after) {
  const Past old = past;
  past.seated_since.clear();
  past.successors = 0;
  for (std::size_t seat = 0; seat < after.size(); ++seat) {
    const bool stays = seat < before.size() && before[seat] == after[seat];
    past.seated_since.push_back(stays ? old.since(seat) : old.move);
    if (stays) past.successors |= old.successors & bit(seat);
  }
}

}  // namespace

void Amendment::lay_over(Placement& placement, const plant::Plant& plant) const {
  placement.seats = layout.seats;
  placement.closed = layout.closed;
  placement.uncounted = layout.uncounted;
  placement.founding = layout.founding;
  for (std::size_t seat = 0; seat < layout.seats.size(); ++seat) {
    if (std::ranges::count(plant.hosts, layout.seats[seat], &plant::Host::name) > 0) continue;
    placement.seats[seat].clear();
    placement.closed &= ~bit(seat);
  }
  placement.prefer(layout.preferred());
}

Placement layout_of(const plant::Plant& plant, const plant::Controller& controller) {
  Placement layout = placement_of(plant, controller);
  std::vector<std::string> hosts;
  hosts.reserve(controller.seats.size());
  for (const std::uint32_t host : controller.seats) hosts.push_back(plant.hosts[host].name);
  layout.prefer(hosts);
  layout.closed = controller.closed_seats;
  layout.seated_in = controller.seated_in;
  return layout;
}

bool have_same_seats(const Placement& one, const Placement& other) {
  return one.seats == other.seats && one.closed == other.closed &&
         one.preferred() == other.preferred();
}

std::map<std::string, Amendment> amend(const std::vector<Amendment>& amendments,
                                       plant::Plant& plant) {
  std::map<std::string, Amendment> in_force;
  if (plant.level < Level::k0_8) return in_force;
  std::multimap<std::string_view, const Amendment*> by_name;
  for (const Amendment& each : amendments) by_name.emplace(each.controller, &each);
  for (plant::Controller& controller : plant.controllers) {
    const Amendment* last = nullptr;
    for (auto [at, end] = by_name.equal_range(controller.name); at != end; ++at) {
      const Amendment& each = *at->second;
      if (each.layout.seated_in == controller.seated_in &&
          each.layout.founding == plant.past_of(controller).founding &&
          (last == nullptr || each.follows(*last)))
        last = &each;
    }
    if (last == nullptr) continue;
    const Placement before = layout_of(plant, controller);
    Placement after = before;
    last->lay_over(after, plant);
    if (after.preferred().empty()) continue;
    put(after, plant, controller);
    if (const auto past = plant.pasts.find(controller.id); past != plant.pasts.end())
      renumber(past->second, before.seats, after.seats);
    in_force[controller.name] = *last;
  }
  return in_force;
}

std::set<std::string> naming(const std::vector<Amendment>& amendments, const std::string& host) {
  std::set<std::string> names;
  for (const Amendment& each : amendments) {
    if (std::ranges::count(each.layout.seats, host) > 0) names.insert(each.controller);
  }
  return names;
}

void note_new_seats(const std::map<std::string, Placement>& last, std::uint64_t number,
                    std::map<std::string, Placement>& placements) {
  for (auto& [name, placement] : placements) {
    const auto found = last.find(name);
    placement.seated_in = 0;
    if (found == last.end() || placement.founding == 0) continue;
    const Placement& old = found->second;
    placement.seated_in = number == 0 || have_same_seats(old, placement) ? old.seated_in : number;
  }
}

}  // namespace vplc::deploy
