// An upgrade: hosts change their release one by one, and then the plant's level rises.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr std::uint64_t kSeeds = 12;

/// It begins at level 0.8.
class Upgrade : public Scenario {
 public:
  explicit Upgrade(const Shape& plant_shape, std::uint64_t seed = 1)
      : Scenario(plant_shape, at_previous_level(small_plant(plant_shape, seed))) {}

  /// It comes back from a crash with that release.
  void install(std::uint32_t index, Level release) {
    world.excuse_deadlines();
    host(index).crash();
    host(index).set_release(release);
    run_periods(20);
    host(index).start();
  }
  /// That host finds the revision of the commit.
  void tell_of_commit(std::uint32_t index) {
    host(index).hear_of({.number = 1, .level = Level::k0_9});
    host(index).adopt(host(index).layout());
  }
  void commit() {
    for (std::uint32_t index = 0; index < shape.hosts; ++index) tell_of_commit(index);
  }
  bool comes_to(Level level) {
    return world.run_until([&] { return world.primary(0) && world.status(0).level == level; }, 3s);
  }
  bool gets_a_copy(std::uint32_t index) {
    return world.run_until([&] { return host(index).status(0).cycle != 0; }, 5s);
  }

 private:
  static Setup at_previous_level(Setup setup) {
    setup.plant.level = Level::k0_8;
    return setup;
  }
};

TEST(Levels, NothingSwitchesBeforeTheCommitAndTheSwitchCostsNoScan) {
  for (const std::uint32_t standbys : {1, 2}) {
    Upgrade plant({.standbys = standbys});
    plant.demand_every_cycle();
    EXPECT_FALSE(plant.comes_to(Level::k0_9));
    plant.commit();
    EXPECT_TRUE(plant.comes_to(Level::k0_9));
    plant.run_periods(3);
    EXPECT_EQ(plant.host(1).status(0).level, Level::k0_9);
    EXPECT_LT(plant.longest_gap(), 1.5);
  }
}

TEST(Levels, TheSwitchWaitsForAStandbyThatCannotFollow) {
  Upgrade plant({.standbys = 2});
  plant.install(2, Level::k0_8);
  ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_complete(); }, 60s));
  plant.commit();
  EXPECT_FALSE(plant.comes_to(Level::k0_9));
  EXPECT_TRUE(plant.world.all_healthy());
  plant.install(2, Level::k0_9);
  EXPECT_TRUE(plant.comes_to(Level::k0_9));
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Levels, AnOldHostThatReturnsTakesNoCopyUntilItIsUpgraded) {
  Upgrade plant({.standbys = 2});
  plant.commit();
  ASSERT_TRUE(plant.comes_to(Level::k0_9));
  plant.install(1, Level::k0_8);
  EXPECT_FALSE(plant.gets_a_copy(1));
  EXPECT_EQ(plant.world.status(0).state, RunState::protected_);
  plant.install(1, Level::k0_9);
  EXPECT_TRUE(plant.gets_a_copy(1));
}

TEST(Levels, APrimaryThatDiesInTheSwitchCostsNoMoreThanAnyOther) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    for (const std::uint32_t standbys : {1, 2}) {
      SCOPED_TRACE(seed);
      Upgrade plant({.standbys = standbys}, seed);
      // No other host hears of the commit, unless from the primary's last scan.
      plant.tell_of_commit(0);
      plant.host(0).crash_after(plant.draw_datagrams());
      ASSERT_TRUE(plant.world.run_until([&] { return !plant.host(0).up(); }, 1s));
      const Level released = plant.host(1).status(0).level;
      plant.run_periods(20);
      ASSERT_TRUE(plant.world.primary(0));
      EXPECT_GE(plant.world.status(0).level, released);
      plant.commit();
      EXPECT_TRUE(plant.comes_to(Level::k0_9));
    }
  }
}

TEST(Levels, TheDisksKeepTheLevelWithoutTheRevision) {
  Upgrade plant({.standbys = 2, .clients = 0});
  plant.tell_of_commit(0);
  ASSERT_TRUE(plant.comes_to(Level::k0_9));
  // Another revision has that number now.
  for (std::uint32_t index = 0; index < 3; ++index) plant.host(index).hear_of({.number = 1});
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.world.start_hosts();
  ASSERT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(plant.world.status(0).level, Level::k0_9);
}

}  // namespace
}  // namespace vplc::sim
