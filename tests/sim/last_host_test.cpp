// A host that is left alone, or is about to be.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(LastHost, TakesBackARestartedFieldThoughNoClientHasAsked) {
  for (int way = 0; way < 4; ++way) {
    const std::uint32_t dying = way % 2;
    Scenario plant({.hosts = 2, .clients = 0, .stop_on_standby_loss = way > 1});
    plant.world.excuse_deadlines();
    plant.host(dying).crash();
    plant.world.run_for(1s);
    plant.machine().reboot();
    plant.world.run_for(1s);
    EXPECT_EQ(plant.machine().driven(), !plant.shape.stop_on_standby_loss) << way;
    plant.host(dying).start();
    EXPECT_TRUE(plant.becomes_healthy()) << way;
  }
}

TEST(LastHost, DoesNotCountAStandbyThatHasAnsweredWithAnEmptyCopy) {
  Scenario plant({.hosts = 2, .period = 1s, .clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.run_until_sent(carrying(wire::Kind::answer), 2s));
  plant.host(1).crash();
  plant.host(1).start();
  ASSERT_TRUE(plant.world.run_until_sent(carrying(wire::Kind::ack), 2s));
  plant.world.run_for(1ms);
  ASSERT_EQ(plant.host(1).status(0).role, replica::Role::learner);
  EXPECT_EQ(plant.world.status(0).state, RunState::degraded);
}

}  // namespace
}  // namespace vplc::sim
