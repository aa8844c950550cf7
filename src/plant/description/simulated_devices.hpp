// A controller that drives its devices itself, and has a `model`, has them played by `vplc
// devices`.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

inline bool has_simulated_devices(const Controller& controller) {
  return controller.io.is_direct() && !controller.model.kind.empty();
}

inline bool has_simulated_devices(const Plant& plant) {
  return std::ranges::any_of(plant.controllers,
                             [](const Controller& each) { return has_simulated_devices(each); });
}

/// Those of PROFINET, which send raw frames.
inline bool has_simulated_stations(const Plant& plant) {
  return std::ranges::any_of(plant.controllers, [](const Controller& each) {
    return has_simulated_devices(each) &&
           std::ranges::any_of(each.io.devices,
                               [](const DeviceMap& device) { return device.profinet.has_value(); });
  });
}

}  // namespace vplc::plant
