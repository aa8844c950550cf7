// A status around stops and takeovers: journal/bugs/status-lags-or-leads.md.
#include <gtest/gtest-spi.h>

#include "replica/maybe_locked.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

void give(Scenario& plant, replica::RunCommand command, std::uint64_t id) {
  const auto fill = [=](replica::Request& request) {
    request.kind = replica::Request::Kind::write;
    request.id = id;
    request.command = command;
  };
  plant.host(plant.world.primary(0).value())
      .submit({0, fill, plant.periods(10), [](auto, const auto&) {}});
}

TEST(Status, NamesALockedCouplerThroughATakeover) {
  Scenario plant({.clients = 0, .stay_safe = true});
  World& world = plant.world;
  world.excuse_deadlines();
  world.cut(world.around(0b111), plant.periods(10));
  plant.run_periods(1000);
  ASSERT_EQ(world.status(0).activity.locked_couplers, 0b111U);

  plant.host(world.primary(0).value()).crash();
  plant.run_periods(4);
  ASSERT_TRUE(world.primary(0));
  for (int look = 0; look < 24; ++look, plant.run_periods(0.25)) {
    const replica::Activity seen = world.status(0).activity;
    EXPECT_EQ(seen.locked_couplers | maybe_locked(seen, 0b111), 0b111U) << look;
  }
  EXPECT_EQ(world.status(0).activity.locked_couplers, 0b111U);
}

TEST(Status, ShowsNoStopThatATakeoverUndoes) {
  Scenario plant({.clients = 0});
  World& world = plant.world;
  const std::uint32_t primary = world.primary(0).value();
  const auto shows_stop = [&] { return world.status(0).state == replica::RunState::stopped; };

  world.cut(world.around(bit(primary)), plant.periods(100));
  give(plant, replica::RunCommand::stop, 1);
  bool was_shown = false;
  for (int look = 0; look < 200; ++look) {
    world.run_for(plant.periods(1) / 10);
    was_shown |= shows_stop();
  }
  ASSERT_FALSE(shows_stop());
  EXPECT_FALSE(was_shown);
}

TEST(Status, ShowsAStopBeforeTheNextScan) {
  Scenario plant({.clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  give(plant, replica::RunCommand::stop, 1);
  wire::Cycle entered = 0;
  for (int look = 0; look < 200 && is_running(world.status(0).state); ++look) {
    world.run_for(plant.periods(1) / 50);
    if (entered == 0 && world.status(0).halts.by_operator) entered = world.status(0).cycle;
  }
  EXPECT_EQ(world.status(0).state, replica::RunState::stopped);
  EXPECT_EQ(world.status(0).cycle, entered);
}

}  // namespace
}  // namespace vplc::sim
