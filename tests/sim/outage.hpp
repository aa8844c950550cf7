#pragma once

#include <algorithm>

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

/// Does to each host what `vplc host` does at a signal, which comes at the time given for it.
inline void stop_at(Trial& plant, std::span<const Duration> times) {
  constexpr Duration kStep = 5ms;
  std::vector<Duration> departed_at(times.size(), Duration::max());
  for (Duration now{}; now <= std::ranges::max(times) + 4s; now += kStep) {
    for (std::uint32_t index = 0; index < times.size(); ++index) {
      Host& host = plant.world.host(index);
      if (!host.up() || now < times[index]) continue;
      if (now == times[index]) {
        host.set_presence(replica::Presence::shutting_down);
      } else if (departed_at[index] < now) {
        if (host.vacated() || now >= departed_at[index] + 1s) host.stop();
      } else if (host.vacated() || now >= times[index] + 3s) {
        host.set_presence(replica::Presence::departing);
        departed_at[index] = now;
      }
    }
    plant.world.run_for(kStep);
  }
}

}  // namespace vplc::sim
