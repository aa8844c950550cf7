#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using controller::Presence;

void restart_drained(Scenario& plant, Host& host) {
  host.set_presence(Presence::draining);
  plant.run_periods(1);
  ASSERT_TRUE(plant.world.run_until([&] { return host.vacated(); }, 5s));
  host.stop();
  plant.run_periods(3);
  host.start();
  ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 10s));
}

TEST(Drain, ARollingRestartCostsNoProtectionAndLittleOfAPeriod) {
  double longest = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Scenario plant({.clients = 0}, seed);
    for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
      restart_drained(plant, plant.host(host));
    }
    EXPECT_EQ(plant.count(Milestone::handed_over), 2);
    EXPECT_EQ(plant.count(Milestone::claimed), 0);
    longest = std::max(longest, plant.longest_gap());
    plant.demand_every_cycle();
  }
  EXPECT_LT(longest, 1.1);
}

}  // namespace
}  // namespace vplc::sim
