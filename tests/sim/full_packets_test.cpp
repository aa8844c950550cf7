// A port with too small an MTU drops full packets, and passes all others.
#include "sim/full_packets.hpp"

#include <gtest/gtest-spi.h>

#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(FullPackets, AStandbyThatGetsNoneIsPassedOver) {
  for (const std::uint32_t hosts : {3, 4}) {
    Scenario plant({.hosts = hosts, .period = 20ms, .clients = 0, .large = true});
    World& world = plant.world;
    world.excuse_deadlines();
    write_tag(world, 0, "Churn", 1000);
    world.cut(full_packets(world.to(1)), 60s);
    world.run_for(3s);
    const auto is_exposed = [&] { return world.standby(0).value_or(1) == 1; };
    EXPECT_FALSE(world.run_until(is_exposed, 20s)) << hosts;
    EXPECT_TRUE(world.run_until([&] { return world.all_at_home(); }, 200s)) << hosts;
  }
}

TEST(FullPackets, APrimaryThatSendsNoneLeavesTheLineToItsStandbys) {
  for (const std::uint32_t words : {500, 700, 1000, 1200, 2000}) {
    SCOPED_TRACE(words);
    Scenario plant({.standbys = 2, .period = 20ms, .clients = 0, .large = true}, words);
    World& world = plant.world;
    world.excuse_deadlines();
    write_tag(world, 0, "Churn", words);
    world.cut(full_packets(world.from(0)), 1h);
    world.run_for(30s);
    EXPECT_TRUE(world.healthy(0));
    EXPECT_EQ(plant.count(Milestone::went_on_alone), 0U);
    EXPECT_EQ(plant.machine().trips(), 0);
  }
}

// small-mtu-on-one-network.md
TEST(KnownBugFullPackets, APrimaryThatSendsNoneLeavesTheLineToItsOnlyStandby) {
  bool stays = false;
  for (const std::uint32_t words : {500, 700, 1000}) {
    Scenario plant({.period = 20ms, .clients = 0, .large = true});
    plant.world.excuse_deadlines();
    write_tag(plant.world, 0, "Churn", words);
    plant.world.cut(full_packets(plant.world.from(0)), 1h);
    plant.world.run_for(5s);
    stays = stays || !plant.world.healthy(0);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stays), "stays");
}

}  // namespace
}  // namespace vplc::sim
