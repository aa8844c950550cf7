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

TEST(LastHost, IsRescuedByAStalledStandbyThoughAClientHasRead) {
  for (const int stall : {4, 8, 15}) {
    Scenario plant({.hosts = 2, .period = 20ms, .clients = 0});
    plant.world.excuse_deadlines();
    plant.host(1).freeze(plant.periods(stall + 4));
    plant.run_periods(stall);
    const auto read = read_tag(plant.world, 0, "Digest");
    ASSERT_TRUE(read);
    plant.host(0).crash();
    plant.run_periods(10);
    EXPECT_TRUE(plant.machine().driven()) << stall;
  }
}

TEST(LastHost, IsRescuedAfterAnyStallOfTwoPeriodsThoughASpareIsAtHand) {
  for (const std::uint32_t stalled : {0, 1}) {
    // It dies after each of the datagrams that it sends meanwhile.
    for (std::uint32_t datagrams = 1; datagrams < 60; ++datagrams) {
      Scenario plant({.couplers = 1, .period = 20ms, .clients = 0});
      plant.world.excuse_deadlines();
      ASSERT_TRUE(plant.world.run_until_sent(carrying(wire::Kind::answer), 1s));
      plant.run_periods(0.4);
      plant.host(stalled).freeze(plant.periods(2));
      plant.host(1 - stalled).crash_after(datagrams);
      plant.run_periods(2);
      plant.host(1 - stalled).mend();
      plant.run_periods(10);
      EXPECT_TRUE(plant.machine().driven()) << stalled << ", " << datagrams;
    }
  }
}

}  // namespace
}  // namespace vplc::sim
