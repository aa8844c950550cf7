// Open bugs that stop a line, or show it as protected when it is not.
#include <gtest/gtest-spi.h>

#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

/// A status of `protected` means that this host may die now.
bool keeps_its_word(Scenario& plant, std::uint32_t victim) {
  plant.judged = false;
  if (plant.world.status(0).state != RunState::protected_) return true;
  plant.host(victim).crash();
  plant.world.run_for(3s);
  return plant.world.primary(0) && plant.machine().driven();
}

// returning-couplers-stay-unused.md
TEST(Reach, CouplersThatReturnAreUsedThoughTheStandbyIsCutFromThem) {
  Scenario plant({.standbys = 2, .period = 100ms, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1, 2})
    world.cut(world.between_host_and_field(host), host == 1 ? 1h : 1s);
  world.run_for(6s);
  EXPECT_TRUE(plant.machine().driven());
}

// protected-with-a-mute-primary.md
TEST(Reach, APrimaryThatCannotSendToTheCouplersIsNotProtected) {
  Scenario plant({.standbys = 2, .period = 100ms, .clients = 0});
  World& world = plant.world;
  world.cut([field = world.between_host_and_field(0),
             to = world.to(0)](const Packet& packet) { return field(packet) && !to(packet); },
            1h);
  world.run_for(5s);
  EXPECT_TRUE(keeps_its_word(plant, 1));
}

// protected-without-a-tie-breaker.md
TEST(Reach, AStandbyThatIsCutFromTheTieBreakerDoesNotProtect) {
  Scenario plant({.period = 100ms, .clients = 0, .coordinator = true});
  World& world = plant.world;
  plant.judged = false;
  world.cut(world.between_hosts(1, 2), 1h);
  world.run_for(5s);
  const bool was_protected = world.status(0).state == RunState::protected_;
  plant.host(0).crash();
  world.run_for(3s);
  EXPECT_TRUE(!was_protected || world.primary(0));
}

// protected-after-a-field-restarts.md
TEST(KnownBugStatus, AProtectedLineOutlivesADeathJustAfterItsFieldsRestart) {
  Scenario plant({.period = 20ms, .clients = 0});
  plant.judged = false;
  plant.machine().reboot();
  plant.run_periods(0.1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_its_word(plant, 0)), "keeps_its_word");
}

TEST(Status, AProtectedLineOutlivesADeathAtAnyTimeAfterItsRestartedFieldHasAnswered) {
  for (const std::uint32_t standbys : {1, 2}) {
    for (int steps = 0; steps < 100; ++steps) {
      Scenario plant({.standbys = standbys, .period = 20ms, .clients = 0});
      plant.machine().reboot();
      // Its first frame is due within a period.
      plant.run_periods(1.05 + steps / 20.0);
      EXPECT_TRUE(keeps_its_word(plant, 0)) << standbys << " standbys, step " << steps;
    }
  }
}

TEST(Status, AProtectedLineOutlivesADeathTenPeriodsAfterItsFieldsRestart) {
  Scenario plant({.period = 20ms, .clients = 0});
  plant.judged = false;
  plant.machine().reboot();
  plant.run_periods(10);
  ASSERT_EQ(plant.world.status(0).state, RunState::protected_);
  EXPECT_TRUE(keeps_its_word(plant, 0));
}

TEST(KnownBugRacks, AFullDiskBringsNoOnlyStandbyIntoThePrimarysRack) {
  Scenario plant({.hosts = 4, .period = 20ms, .clients = 0});
  for (const std::uint32_t host : {1, 2}) plant.host(host).disk().fill();
  plant.world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(plant.world.standby(0).value() % 3, 0U), "standby");
}

TEST(KnownBugProtection, ADrainOnABusyLinkDegradesNoScan) {
  Scenario plant({.hosts = 4,
                  .controllers = 10,
                  .period = 100ms,
                  .link_bits_per_second = 50'000'000,
                  .clients = 0,
                  .large = true});
  plant.judged = false;
  for (std::uint32_t each = 0; each < 10; ++each) write_tag(plant.world, each, "Churn", 16'000);
  plant.world.run_for(5s);
  ASSERT_TRUE(plant.world.all_complete());
  const std::uint64_t flagged = plant.world.auditor().flagged_outputs();
  plant.world.run_for(3s);
  ASSERT_EQ(plant.world.auditor().flagged_outputs(), flagged);
  plant.host(1).set_presence(replica::Presence::draining);
  plant.world.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plant.world.auditor().flagged_outputs(), flagged), "flagged");
}

}  // namespace
}  // namespace vplc::sim
