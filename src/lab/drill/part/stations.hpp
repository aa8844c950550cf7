// The machines of a drill, by their IP addresses.
#pragma once

#include "plant/plant.hpp"

namespace vplc::drill {

struct Stations {
  /// The first keeps the drill's clock. It is that of a field, which no fault stops.
  std::vector<std::uint32_t> all;
  /// Those that this machine has.
  std::vector<std::uint32_t> local;
  /// The indexes of what runs here.
  std::vector<std::uint32_t> hosts;
  std::vector<std::uint32_t> fields;
  /// The clients run here.
  bool desk = false;
};

/// `desk` is an address or a name, or empty for the first field's. Throws InputError if this
/// machine has no part.
Stations find_stations(const plant::Plant& plant, const std::string& desk);

/// Such as "10.0.0.7 (host07)".
std::string describe_station(const plant::Plant& plant, std::uint32_t ip);

}  // namespace vplc::drill
