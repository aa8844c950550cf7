#include "deploy/plan/device_moves.hpp"

#include <fmt/core.h>

#include "base/coupler_identity.hpp"
#include "replica/edition.hpp"

namespace vplc::deploy {
namespace {

struct Use {
  const DeviceMap* device;
  std::string_view controller;
  /// Empty if the controller drives it.
  std::string_view field;
};

std::vector<Use> uses_of(const plant::Plant& plant) {
  std::vector<Use> uses;
  for (const plant::Controller& controller : plant.controllers) {
    for (const DeviceMap& device : controller.io.devices) {
      if (has_bit(controller.io.removed, device.coupler)) continue;
      uses.push_back(
          {&device, controller.name,
           controller.io.is_direct() ? "" : std::string_view(plant.fields[controller.field].name)});
    }
  }
  return uses;
}

DevicesByField devices_of(const plant::Plant& plant) {
  DevicesByField devices;
  for (const Use& use : uses_of(plant)) {
    for (const std::string& name : names_of(*use.device))
      devices[std::string(use.field)].insert(name);
  }
  return devices;
}

/// `is_kept` is given the names of the field and the device.
DevicesByField filtered(DevicesByField devices, const auto& is_kept) {
  for (auto& each : devices)
    std::erase_if(each.second, [&](const std::string& name) { return !is_kept(each.first, name); });
  std::erase_if(devices, [](const auto& each) { return each.second.empty(); });
  return devices;
}

}  // namespace

bool is_same_station(const DeviceMap& one, const DeviceMap& other) {
  return one.profinet && other.profinet && one.profinet->name == other.profinet->name;
}

std::vector<std::string> device_moves(const plant::Plant& from, const plant::Plant& to) {
  std::vector<std::string> lines;
  const std::vector<Use> earlier = uses_of(from);
  for (const Use& use : uses_of(to)) {
    for (const Use& old : earlier) {
      const bool either_is_direct = old.field.empty() || use.field.empty();
      if (either_is_direct && old.controller != use.controller &&
          (old.device->shares_an_address(*use.device) ||
           is_same_station(*old.device, *use.device))) {
        lines.push_back(
            fmt::format("the device at {} would have two masters. Remove it from {} in one deploy, "
                        "and add it to {} in the next",
                        format_address(use.device->address), old.controller, use.controller));
        continue;
      }
      // A controller that changes fields is stopped, so the old one can let go first.
      if (old.field == use.field || old.controller == use.controller) continue;
      if (!old.device->is_same_unit(*use.device)) continue;
      lines.push_back(fmt::format(
          "the device at {} would have two masters, the fields '{}' and '{}'. Remove it from {} in "
          "one deploy, and add it to {} in the next",
          format_address(use.device->address), old.field, use.field, old.controller,
          use.controller));
    }
  }
  return lines;
}

bool passes_on_a_device(const plant::Plant& plant, const plant::Controller& controller) {
  return std::ranges::any_of(controller.io.devices, [&](const DeviceMap& device) {
    return has_bit(controller.io.removed, device.coupler) &&
           std::ranges::any_of(uses_of(plant), [&](const Use& use) {
             return use.controller != controller.name && use.device->is_same_unit(device);
           });
  });
}

DevicesByField released_between(const plant::Plant& from, const plant::Plant& to,
                                DevicesByField earlier) {
  for (auto& [field, names] : devices_of(from)) earlier[field].merge(names);
  DevicesByField staying = devices_of(to);
  return filtered(std::move(earlier), [&](const std::string& field, const std::string& name) {
    return !field.empty() && !staying[field].contains(name);
  });
}

DevicesByController given_up_between(const plant::Plant& from, const plant::Plant& to,
                                     DevicesByController earlier) {
  for (const Use& use : uses_of(from)) {
    if (!use.field.empty()) continue;
    for (const std::string& place : places_of(*use.device))
      earlier[std::string(use.controller)].insert(place);
  }
  for (const Use& use : uses_of(to)) {
    for (const std::string& place : places_of(*use.device))
      earlier[std::string(use.controller)].erase(place);
  }
  std::erase_if(earlier, [](const auto& each) { return each.second.empty(); });
  return earlier;
}

DevicesByField used_there(DevicesByField devices, const plant::Plant& plant) {
  DevicesByField used = devices_of(plant);
  return filtered(std::move(devices), [&](const std::string& field, const std::string& name) {
    return used[field].contains(name);
  });
}

DevicesByField used_anywhere(DevicesByField devices, const plant::Plant& plant) {
  std::set<std::string> used;
  for (auto& [field, names] : devices_of(plant)) used.merge(names);
  for (const Use& use : uses_of(plant))
    std::ranges::move(places_of(*use.device), std::inserter(used, used.end()));
  return filtered(std::move(devices), [&](const std::string& /*field*/, const std::string& name) {
    return used.contains(name);
  });
}

CouplerSet couplers_among(const DevicesByField& devices, const plant::Plant& plant,
                          const std::string& name) {
  if (devices.empty()) return 0;
  const plant::Controller& controller = plant.controllers[plant.controller_index(name)];
  CouplerSet couplers = 0;
  for (const DeviceMap& device : controller.io.devices) {
    const auto there = devices.find(plant.fields[controller.field].name);
    if (there != devices.end() && there->second.contains(names_of(device).front()))
      couplers |= only(device.coupler);
  }
  return couplers & controller.io.in_use();
}

CouplerSet self_stopping_devices(const plant::Plant& plant, const std::string& name) {
  const plant::Controller& controller = plant.controllers[plant.controller_index(name)];
  CouplerSet couplers = 0;
  for (const DeviceMap& device : controller.io.devices) {
    const Duration own = controller.own_watchdog_of(device.coupler);
    if (own > Duration() && own <= replica::kUsualOwnWatchdog) couplers |= only(device.coupler);
  }
  return couplers & controller.io.in_use();
}

}  // namespace vplc::deploy
