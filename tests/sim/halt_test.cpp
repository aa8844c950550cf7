// Each reason to halt is kept and shown by itself, and ends only by its own remedy.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::Halts;
using replica::RunCommand;

Halts halts_of(Trial& plant, std::uint32_t controller = 0) {
  return plant.world.status(controller).halts;
}

TEST(Halts, AreShownEachByItself) {
  Scenario plant({.hosts = 2, .clients = 0, .stop_on_standby_loss = true, .unmarked = true});
  plant.world.excuse_deadlines();
  EXPECT_EQ(halts_of(plant), Halts{});
  plant.machine().set_power(1, false);
  plant.run_periods(30);
  EXPECT_EQ(halts_of(plant), Halts{.inputs = true});
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, RunCommand::stop), Outcome::done);
  EXPECT_EQ(halts_of(plant), (Halts{.by_operator = true, .inputs = true}));
  plant.machine().set_power(1, true);
  plant.run_periods(30);
  EXPECT_EQ(halts_of(plant), Halts{.by_operator = true});
  ASSERT_EQ(write_tag(plant.world, 0, "Divisor", 0, RunCommand::start), Outcome::done);
  EXPECT_EQ(halts_of(plant), Halts{.fault = true});
  plant.host(1).crash();
  plant.run_periods(30);
  EXPECT_EQ(halts_of(plant), (Halts{.fault = true, .standby = true}));
}

constexpr Shape kNeedsStandby{.hosts = 2, .clients = 0, .stop_on_standby_loss = true};

TEST(Halts, OneThatWaitsForAStandbyCanBeReadAndStopped) {
  for (const std::uint32_t dying : {0, 1}) {
    Scenario plant(kNeedsStandby);
    plant.world.excuse_deadlines();
    plant.host(dying).crash();
    ASSERT_TRUE(plant.stays_safe());
    const auto digest = read_tag(plant.world, 0, "Digest");
    ASSERT_TRUE(digest);
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, RunCommand::stop), Outcome::done);
    EXPECT_EQ(halts_of(plant), (Halts{.by_operator = true, .standby = true}));
    plant.host(dying).start();
    EXPECT_TRUE(plant.stays_safe());
    EXPECT_EQ(halts_of(plant), Halts{.by_operator = true});
    EXPECT_EQ(read_tag(plant.world, 0, "Digest"), digest);
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 2, RunCommand::start), Outcome::done);
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

/// Its couplers would hold their outputs for a minute.
Setup with_long_watchdogs(std::uint64_t seed = 1) {
  Setup setup = small_plant(kNeedsStandby, seed);
  for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers) coupler.watchdog = 1min;
  return setup;
}

TEST(Halts, AStopInTheWaitForAStandbyReachesTheCouplersAtOnce) {
  for (const std::uint32_t dying : {0, 1}) {
    Scenario plant(kNeedsStandby, with_long_watchdogs());
    plant.world.excuse_deadlines();
    plant.host(dying).crash();
    plant.run_periods(10);
    ASSERT_TRUE(plant.machine().driven());
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, RunCommand::stop), Outcome::done);
    plant.run_periods(2);
    EXPECT_TRUE(plant.machine().safe());
  }
}

TEST(Halts, TheWaitForAStandbyMakesOutputsSafeWhateverTheirWatchdog) {
  for (const std::uint32_t dying : {0, 1}) {
    Scenario plant(kNeedsStandby, with_long_watchdogs());
    plant.world.excuse_deadlines();
    plant.host(dying).crash();
    plant.world.run_for(500ms + plant.periods(10));
    EXPECT_TRUE(plant.machine().safe());
    plant.host(dying).start();
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

TEST(Halts, TwoCopiesThatAreCutFromEachOtherGoSafeAndTakeAStop) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant(kNeedsStandby, with_long_watchdogs(seed));
    plant.world.excuse_deadlines();
    plant.world.cut(seed % 3 == 2 ? plant.world.between_hosts(0, 1)
                                  : plant.world.from_to(seed % 3, 1 - seed % 3),
                    1min);
    plant.world.run_for(500ms + plant.periods(10));
    EXPECT_TRUE(plant.machine().safe());
    EXPECT_LT(plant.world.status(0).epoch, wire::Epoch{200});
    EXPECT_NE(write_tag(plant.world, 0, "BatchTarget", 1, RunCommand::stop), Outcome::timed_out);
    EXPECT_TRUE(halts_of(plant).by_operator);
  }
}

TEST(Halts, AShutdownInTheWaitForAStandbyMakesOutputsSafe) {
  Scenario plant(kNeedsStandby, with_long_watchdogs());
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  plant.run_periods(10);
  EXPECT_TRUE(plant.world.stop_cleanly());
  plant.run_periods(2);
  EXPECT_TRUE(plant.machine().safe());
}

TEST(Halts, AShortWaitForAStandbyCostsNoOutputsAndLeavesTheHeirItsRescue) {
  Scenario plant(kNeedsStandby, with_long_watchdogs());
  plant.world.excuse_deadlines();
  plant.host(1).freeze(100ms);
  EXPECT_FALSE(plant.world.run_until([&] { return !plant.machine().driven(); }, 90ms));
  plant.host(0).crash();
  plant.world.run_for(100ms);
  EXPECT_EQ(plant.world.primary(0), 1U);
}

TEST(Halts, AStartDoesNotOverruleTheWaitForAStandby) {
  Scenario plant(kNeedsStandby);
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  ASSERT_TRUE(plant.stays_safe());
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, RunCommand::start), Outcome::done);
  EXPECT_TRUE(plant.stays_safe());
  plant.host(1).start();
  EXPECT_TRUE(plant.becomes_healthy());
}

}  // namespace
}  // namespace vplc::sim
