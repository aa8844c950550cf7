// A host that is back, and heard, before its standbys have missed it.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(QuickRestart, TheStandbysDoNotClaimAtOnce) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    Scenario plant({.controllers = 3, .standbys = 2, .couplers = 8, .clients = 0}, seed);
    ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_complete(); }, 3s));
    plant.run_periods(5 + plant.world.random().fraction());
    plant.host(0).crash();
    plant.world.run_for(plant.draw_length(1));
    plant.host(0).start();
    plant.run_periods(10);
    EXPECT_EQ(plant.count(Milestone::took_over), 1U) << seed;
  }
}

}  // namespace
}  // namespace vplc::sim
