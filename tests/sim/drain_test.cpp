#include "sim/scenario.hpp"
#include "sim/stock_line.hpp"

namespace vplc::sim {
namespace {

using replica::Presence;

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

TEST(Drain, EveryMoveOfARollingRestartIsAHandover) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Scenario plant({.hosts = 6, .controllers = 6}, seed);
    for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
      restart_drained(plant, plant.host(host));
    }
    // Each controller leaves its first host, and comes back.
    EXPECT_EQ(plant.count(Milestone::handed_over), 2 * plant.shape.controllers) << seed;
    EXPECT_EQ(plant.count(Milestone::claimed), 0) << seed;
    EXPECT_EQ(plant.count(Milestone::took_over), 0) << seed;
  }
}

// Hosts test their paths to stock devices every 2 s.
TEST(Drain, IsNotHeldUpByACutFromDevicesThatHasHealed) {
  for (const std::uint32_t host : Bits(stock::kAllHosts)) {
    for (const Duration length : {1s, 3s, 4s}) {
      stock::Line line;
      line.cut_from_devices(bit(host));
      line.world.run_for(length);
      EXPECT_EQ(line.world.status(0).cut_off & ~bit(host), 0U);
      line.cut_from_devices(0);
      line.world.run_for(2400ms);
      EXPECT_EQ(line.world.status(0).cut_off, 0U) << host << " for " << to_ms(length);
    }
  }
}

}  // namespace
}  // namespace vplc::sim
