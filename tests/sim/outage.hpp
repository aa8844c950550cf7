#pragma once

#include "sim/scenario.hpp"

namespace vplc::sim {

/// The power fails at the couplers too, so that they can contradict nothing.
inline void black_out(Scenario& plant) {
  for (std::uint32_t i = 0; i < plant.shape.hosts; ++i) plant.host(i).crash();
  plant.machine().reboot();
}

inline void stop_plant(Scenario& plant) {
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.machine().reboot();
}

}  // namespace vplc::sim
