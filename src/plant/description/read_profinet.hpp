#pragma once

#include "plant/description/read_gsdml.hpp"
#include "plant/plant.hpp"

namespace vplc::plant {

/// Reads a device's `profinet` table, which gives the coupler its sizes.
DeviceMap read_profinet(const Value& value, const Controller& controller, const GsdmlFiles& files,
                        CouplerMap& coupler);

/// A station's name and address must be its alone, and a MAC address one controller's.
void check_profinet_stations(const Plant& plant);

}  // namespace vplc::plant
