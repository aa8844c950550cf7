// What a seat that gets nowhere says of the controller's chances.
#include <gtest/gtest-spi.h>

#include "lab/sim/moments.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::Role;

bool goes_on(Scenario& plant) {
  return plant.world.run_until([&] { return plant.machine().driven(); }, 10s);
}

TEST(StuckClaim, ItIsStrandedWhileSilentCouplersCouldStillElectIt) {
  Scenario plant({.hosts = 2, .clients = 0});
  plant.world.excuse_deadlines();
  // One coupler of three still answers.
  for (const std::size_t segment : {1, 2}) plant.machine().set_lag(segment, 3s, 3s);
  plant.host(0).crash();
  plant.world.run_for(2s);
  EXPECT_EQ(plant.host(1).status(0).role, Role::lost);
  EXPECT_TRUE(plant.host(1).status(0).stranded);
  EXPECT_TRUE(goes_on(plant));
}

TEST(StuckClaim, AnHeirSaysThatItMayTakeOverUntilItDoes) {
  Scenario plant({.hosts = 2, .period = 100ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).freeze(plant.periods(2));
  ASSERT_TRUE(plant.world.run_until([&] { return plant.count(Milestone::went_on_alone) > 0; }, 1s));
  plant.world.run_for(1ms);
  plant.host(0).crash();
  bool was_heir = false;
  EXPECT_TRUE(plant.world.run_until(
      [&] {
        const replica::SeatStatus seat = plant.host(1).status(0);
        was_heir = was_heir || seat.role == Role::learner;
        EXPECT_TRUE(seat.role >= Role::standby || seat.stranded);
        return seat.role == Role::primary;
      },
      2s));
  EXPECT_TRUE(was_heir);
}

TEST(StuckClaim, AStandbyThatThawsLateIsStrandedUntilItClaims) {
  Scenario plant({.period = 500ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).freeze(3s);
  plant.host(0).crash();
  plant.world.run_for(3s);
  bool was_stranded = false;
  for (int ms = 0; ms < 3000 && plant.world.primary(0) != 1U; ++ms) {
    const replica::SeatStatus seat = plant.host(1).status(0);
    ASSERT_NE(seat.role, Role::vacant) << ms;
    was_stranded = was_stranded || seat.stranded;
    plant.world.run_for(1ms);
  }
  EXPECT_TRUE(was_stranded);
  EXPECT_EQ(plant.world.primary(0), 1U);
}

// journal/bugs/two-storms-end-badly.md
TEST(KnownBugStorm, AControllerThatLostNoCopyComesBack) {
  Scenario plant({.hosts = 6, .standbys = 2, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  ASSERT_TRUE(world.run_until_sent(carrying(wire::Kind::answer), 1s, 1));
  plant.run_periods(0.2);
  // The primary calls in a witness, in a scan that only host 1 gets.
  world.cut(world.between_host_and_field(0), 400ms);
  world.cut(world.between_host_and_field(1), 50ms);
  world.cut(carrying<wire::Frame>([](const wire::Frame& frame) { return frame.named != 0; }),
            100ms);
  world.cut(
      carrying<wire::Claim>([](const wire::Claim& claim) { return claim.heir == wire::kNoSeat; }),
      400ms);
  plant.run_periods(0.7);
  for (const std::uint32_t other : {0, 1}) world.cut(world.between_hosts(2, other), 100ms);
  plant.run_periods(1.3);
  world.cut(world.around(bit(0)), 400ms);
  // Host 2 takes over. The couplers reboot as its heir begins to commit, and it gives up to that.
  while (plant.count(Milestone::promised) < 2 && world.now() < 1s) world.run_for(2us);
  ASSERT_EQ(plant.count(Milestone::took_over), 1U);
  plant.machine().reboot();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on(plant)), "goes_on");
}

TEST(StuckClaim, ItIsNotOnceMostOfThemHaveRebooted) {
  Scenario plant({.hosts = 2, .clients = 0});
  plant.world.excuse_deadlines();
  plant.machine().set_lag(0, 3s, 3s);
  for (const bool on : {false, true}) {
    for (const std::size_t coupler : {1, 2}) plant.machine().set_power(coupler, on);
  }
  plant.host(0).crash();
  plant.world.run_for(2s);
  EXPECT_EQ(plant.host(1).status(0).role, Role::lost);
  EXPECT_FALSE(plant.host(1).status(0).stranded);
  EXPECT_FALSE(goes_on(plant));
}

TEST(StuckClaim, ItNamesTheRivalThatCouldGiveUp) {
  Scenario plant({.hosts = 2, .clients = 0});
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.between_hosts(0, 1), 3s);
  plant.machine().reboot();
  plant.world.run_for(2s);
  for (const std::uint32_t host : {0, 1}) {
    EXPECT_FALSE(plant.host(host).status(0).stranded);
    EXPECT_EQ(plant.host(host).status(0).awaited_copies, bit(1 - host));
  }
  EXPECT_TRUE(goes_on(plant));
}

TEST(StuckClaim, ItNamesTheSiblingWhosePledgeItLacks) {
  Scenario plant({.standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_complete(); }, 3s));
  plant.world.cut(plant.world.between_hosts(1, 2), 3s);
  for (const bool on : {false, true}) plant.machine().set_power(2, on);
  plant.host(0).crash();
  plant.world.run_for(2s);
  EXPECT_FALSE(plant.host(1).status(0).stranded);
  EXPECT_EQ(plant.host(1).status(0).awaited_copies, bit(2));
  EXPECT_TRUE(goes_on(plant));
}

TEST(StuckClaim, ItNamesTheWitnessThatCouldElectIt) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, false);
  plant.world.run_for(1s);
  plant.world.cut(plant.world.between_hosts(1, 2), 3s);
  plant.host(0).crash();
  plant.world.run_for(2s);
  EXPECT_EQ(plant.host(1).status(0).role, Role::lost);
  // All three vote, and it has its own vote.
  EXPECT_EQ(plant.host(1).status(0).awaited_witnesses, bit(0) | bit(2));
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.primary(0).has_value(); }, 3s));
}

TEST(StuckClaim, ALonePrimaryThatIsCutOffKnowsThatItMayBeDeposed) {
  Scenario plant({.hosts = 2, .period = 20ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).freeze(300ms);
  plant.run_periods(5);
  ASSERT_EQ(plant.host(0).status(0).state, RunState::degraded);
  EXPECT_FALSE(plant.host(0).status(0).may_be_deposed);
  plant.world.cut(plant.world.around(bit(0)), 1s);
  plant.run_periods(4);
  EXPECT_TRUE(plant.host(0).status(0).may_be_deposed);
}

TEST(StuckClaim, SoDoesOneThatIsCutOffTogetherWithAStandby) {
  Scenario plant({.hosts = 5, .standbys = 2, .period = 20ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.run_periods(20);
  const replica::SeatStatus before = plant.host(0).status(0);
  ASSERT_EQ(before.role, Role::primary);
  ASSERT_NE(before.second_standby, wire::kNoSeat);
  EXPECT_FALSE(before.may_be_deposed);
  plant.world.cut(plant.world.around(bit(0) | bit(before.standby)), 3s);
  plant.world.run_for(2s);
  ASSERT_EQ(plant.host(before.second_standby).status(0).role, Role::primary);
  ASSERT_EQ(plant.host(0).status(0).role, Role::primary);
  EXPECT_TRUE(plant.host(0).status(0).may_be_deposed);
}

TEST(StuckClaim, ASeatThatIsCutOffDoesNotVouchForTheOthers) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.around(bit(1)), 3s);
  plant.world.run_for(2s);
  EXPECT_EQ(plant.host(1).status(0).role, Role::lost);
  EXPECT_TRUE(plant.host(1).status(0).misses_seats);
}

}  // namespace
}  // namespace vplc::sim
