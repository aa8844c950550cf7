#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(CleanStop, ALostFrameOfTheLastScanIsRepeatedSoNoWatchdogExpires) {
  constexpr std::uint32_t kControllers = 5;
  for (const Duration period : {10ms, 100ms}) {
    for (std::uint64_t seed = 0; seed < 40; ++seed) {
      Scenario plant({.hosts = 5, .controllers = kControllers, .period = period, .clients = 0},
                     seed);
      World& world = plant.world;
      world.excuse_deadlines();  // The outputs end.
      world.run_for(between(world.random(), {}, period));
      world.network().impair({.affects = carrying(wire::Kind::frame), .loss = 0.01});
      EXPECT_TRUE(world.stop_cleanly()) << seed;
      plant.run_periods(4);
      for (std::uint32_t index = 0; index < kControllers; ++index) {
        EXPECT_TRUE(world.machine(index).safe()) << seed;
        EXPECT_EQ(world.machine(index).trips(), 0U) << seed;
      }
    }
  }
}

}  // namespace
}  // namespace vplc::sim
