// What a program's timers see, and what a seat says of how a run began.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::RunCommand;

/// What the timer that the program starts in its first scan has counted.
Duration elapsed(Scenario& plant) {
  return Duration(read_tag(plant.world, 0, "Clock.ET").value_or(UINT32_MAX));
}

void command(Scenario& plant, RunCommand what) {
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, what), Outcome::done);
}

TEST(ProgramTime, ItStandsStillWhileStopped) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  command(plant, RunCommand::stop);
  const Duration before = elapsed(plant);
  plant.world.run_for(1s);
  plant.host(0).crash();
  plant.world.run_for(1s);
  command(plant, RunCommand::start);
  EXPECT_GT(elapsed(plant), before);
  EXPECT_LT(elapsed(plant), before + 100ms);
}

TEST(ProgramTime, ItStandsStillWhileFaulted) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "Divisor", 0), Outcome::done);
  ASSERT_EQ(plant.world.status(0).state, RunState::faulted);
  const Duration before = elapsed(plant);
  plant.world.run_for(2s);
  ASSERT_EQ(write_tag(plant.world, 0, "Divisor", 1, RunCommand::run), Outcome::done);
  EXPECT_GT(elapsed(plant), before);
  EXPECT_LT(elapsed(plant), before + 100ms);
}

TEST(ProgramTime, ItStandsStillWhileNoCopyRunsAndGoesOnThroughAStall) {
  Scenario plant({.hosts = 1, .clients = 0});
  plant.world.excuse_deadlines();
  const auto counted_over = [&](Duration freeze) {
    const Duration before = elapsed(plant);
    plant.host(0).freeze(freeze);
    plant.world.run_for(freeze);
    return elapsed(plant) - before;
  };
  EXPECT_LT(counted_over(2s), 100ms);
  EXPECT_GE(counted_over(200ms), 200ms);
}

TEST(ProgramTime, ItGoesOnInAWaitForAStandbyForAsLongAsOutputsAreHeld) {
  const Shape shape{.hosts = 2, .clients = 0, .stop_on_standby_loss = true};
  sim::Setup setup = small_plant(shape, 1);
  for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers) coupler.watchdog = 1min;
  Scenario plant(shape, setup);
  plant.world.excuse_deadlines();
  const auto counted_over = [&](Duration freeze) {
    const Duration before = elapsed(plant);
    plant.host(1 - plant.world.primary(0).value_or(0)).freeze(freeze);
    plant.world.run_for(freeze);
    EXPECT_TRUE(plant.becomes_healthy());
    return elapsed(plant) - before;
  };
  EXPECT_GE(counted_over(400ms), 400ms);
  const Duration long_wait = counted_over(3s);
  EXPECT_GE(long_wait, 450ms);
  EXPECT_LT(long_wait, 700ms);
}

TEST(RunStart, ASeatSaysWhetherItRestoredAStateAndWhetherTheProgramHasRunSince) {
  Scenario plant({.hosts = 1, .clients = 0});
  plant.world.excuse_deadlines();
  const wire::Epoch first = plant.world.status(0).started;
  EXPECT_NE(first, wire::Epoch::none);
  EXPECT_EQ(plant.world.status(0).restored, 0U);
  command(plant, RunCommand::stop);
  EXPECT_FALSE(plant.world.status(0).unrun);

  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.world.start_hosts();
  plant.world.run_for(1s);
  EXPECT_GT(plant.world.status(0).started, first);
  EXPECT_GT(plant.world.status(0).restored, 0U);
  EXPECT_TRUE(plant.world.status(0).unrun);
  command(plant, RunCommand::start);
  EXPECT_FALSE(plant.world.status(0).unrun);
}

}  // namespace
}  // namespace vplc::sim
