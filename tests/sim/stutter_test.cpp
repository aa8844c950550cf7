// One host of two that stalls, runs for a moment, and stalls again.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(Stutter, OfOneHostTripsNothing) {
  // So many controllers use up their lane's budget for repeats.
  const Shape shape{.hosts = 2, .controllers = 12, .couplers = 2, .period = 40ms, .clients = 0};
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario plant(shape, seed);
    World& world = plant.world;
    for (int stall = 1; stall <= 100; ++stall) {
      const Duration length = plant.periods(6 * world.random().fraction());
      plant.host(0).freeze(length);
      world.run_for(length + plant.periods(world.random().fraction() / 5));
      if (stall % 30 == 0) world.run_for(1s);
    }
  }
}

}  // namespace
}  // namespace vplc::sim
