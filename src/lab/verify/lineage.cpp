#include "lab/verify/lineage.hpp"

#include <algorithm>

namespace vplc::verify {
namespace {

/// Adds the item, unless the list has one with the same key.
template <typename Item>
std::uint32_t index_in(std::vector<Item>& list, const Item& item, const auto& key) {
  const auto index = static_cast<std::uint32_t>(
      std::ranges::find(list, std::invoke(key, item), key) - list.begin());
  if (index == list.size()) list.push_back(item);
  return index;
}

/// Gives the map the other's further couplers, as ones that are not in use. False if a running
/// controller cannot have had both maps.
bool unite(IoMap& ours, const IoMap& other) {
  if (extends(ours, other)) return true;
  if (!extends(other, ours)) return false;
  IoMap both = other;
  std::ranges::copy(ours.couplers, both.couplers.begin());  // With the names that they began with.
  put_settings(both, {.couplers = coupler_settings_of(ours)});
  if (both.settings) {
    both.settings->present.couplers = coupler_settings_of(both);
    if (!ours.settings) both = as_built(std::move(both));
  }
  both.removed = both.all() & ~ours.in_use();
  ours = std::move(both);
  return true;
}

}  // namespace

void Lineage::add(const plant::Plant& later) {
  std::vector<std::uint32_t> hosts;
  hosts.reserve(later.hosts.size());
  for (const plant::Host& host : later.hosts) {
    hosts.push_back(index_in(plant.hosts, host, [](const plant::Host& each) {
      return std::tie(each.name, each.address, each.cores);
    }));
  }
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    if (std::ranges::count(later.controllers, plant.controllers[index].id,
                           &plant::Controller::id) == 0)
      removed.insert(index);
  }
  for (const plant::Controller& controller : later.controllers) {
    const std::size_t known = plant.controllers.size();
    const std::uint32_t index = index_in(plant.controllers, controller, &plant::Controller::id);
    plant::Controller& ours = plant.controllers[index];
    if (index == known) {
      ours.field = index_in(plant.fields, later.fields[controller.field], &plant::Field::name);
      ours.seats.clear();
    }
    for (const std::uint32_t host : controller.seats) {
      index_in(ours.seats, hosts[host], std::identity{});
    }
    if (plant::lasting_build_of(plant, ours) != plant::lasting_build_of(later, controller) ||
        !unite(ours.io, controller.io)) {
      rebuilt.insert(index);
      later_wirings.emplace(index, controller.io);
    } else if (controller.io.rewired() != ours.io.rewired() ||
               controller.io.settings != ours.io.settings) {
      rewirings.emplace(index, controller.io);
    }
  }
}

}  // namespace vplc::verify
