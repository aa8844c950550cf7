// A run that a resume has replaced, and what a resume needs.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::Role;

constexpr Duration kHidden = 8s;

/// Host 0 owns the controller alone and freezes. The others resume it, and confirm 222.
void supersede(Scenario& plant) {
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 111), Outcome::done);
  plant.host(1).crash();
  plant.host(2).crash();
  // By then the primary has sealed its epoch.
  plant.world.run_for(600ms);
  ASSERT_TRUE(read_tag(plant.world, 0, "BatchTarget"));
  plant.host(0).freeze(kHidden);
  // Or it would find news of the resume waiting in its socket.
  plant.world.cut(plant.world.around(bit(0)), kHidden);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.resume(0, true));
  ASSERT_TRUE(plant.becomes_healthy());
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
}

void await_thaw(Scenario& plant) {
  ASSERT_TRUE(plant.world.run_until([&] { return plant.host(0).responsive(); }, kHidden));
}

Outcome ask_to_read(Scenario& plant, std::uint32_t host) {
  return plant.world.call(host, {0, [](replica::Request& /*request*/) {}, 500ms});
}

TEST(Superseded, ItNeitherDrivesRebootedCouplersNorAnswersNorFillsACopy) {
  Scenario plant({.hosts = 3, .clients = 0});
  supersede(plant);
  plant.host(1).crash();
  plant.host(2).crash();
  plant.machine().reboot();
  await_thaw(plant);
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_EQ(ask_to_read(plant, 0), Outcome::timed_out);

  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.lost(0));
  ASSERT_TRUE(plant.world.resume(0));
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

TEST(Superseded, ItLosesTheRaceForARebootedCouplerToALiveRunThatItCannotHear) {
  Scenario plant({.hosts = 3, .clients = 0});
  supersede(plant);
  for (const std::uint32_t host : {1, 2}) {
    plant.world.cut(plant.world.between_hosts(0, host), kHidden + 2s);
    plant.world.cut(plant.world.between_host_and_field(host), kHidden + 1s);
  }
  plant.machine().reboot();
  await_thaw(plant);
  EXPECT_FALSE(plant.world.run_until([&] { return !plant.machine().safe(); }, 900ms));
  plant.world.run_for(5s);
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

TEST(Superseded, APairOfItsCopiesAnswersNoClient) {
  Scenario plant({.hosts = 5, .clients = 0});
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.around(bit(0) | bit(1)), kHidden);
  ASSERT_TRUE(plant.world.resume(0, true));
  ASSERT_EQ(plant.host(0).status(0).role, Role::primary);
  EXPECT_EQ(ask_to_read(plant, 0), Outcome::timed_out);
  plant.world.run_for(kHidden);
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Superseded, ALonePrimaryServesClientsAndTakesBackACouplerThatWasOnlyOutOfReach) {
  Scenario plant({.hosts = 3, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  plant.host(2).crash();
  plant.run_periods(20);
  plant.world.cut(plant.world.between_host_and_field(0), 1s);
  plant.world.run_for(1500ms);
  EXPECT_TRUE(plant.machine().driven());
  EXPECT_TRUE(read_tag(plant.world, 0, "BatchTarget"));
  EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 5, replica::RunCommand::stop), Outcome::done);
}

TEST(Superseded, OneOfTwoHostsNeedsNobodysWordToAdmitACoupler) {
  Scenario plant({.hosts = 2});
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  plant.world.run_for(1s);
  ASSERT_TRUE(read_tag(plant.world, 0, "Produced"));
  plant.machine().reboot();
  plant.run_periods(10);
  EXPECT_TRUE(plant.machine().driven());
}

TEST(Resume, ItNamesEverySeatThatMayHaveAConfirmedWrite) {
  Scenario plant({.hosts = 5, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).set_presence(replica::Presence::draining);
  plant.world.run_for(2s);
  plant.host(1).set_presence(replica::Presence::serving);
  ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 5s));
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 2222), Outcome::done);
  for (std::uint32_t host = 0; host < 5; ++host) plant.host(host).crash();
  plant.machine().reboot();
  for (const std::uint32_t host : {2, 3, 4}) plant.host(host).start();

  std::uint64_t silent = 0;
  const Call restart{
      0, [](replica::Request& request) { request.kind = replica::Request::Kind::restart; }, 3s,
      [&](Outcome /*outcome*/, const replica::Request& request) { silent = request.silent_seats; }};
  EXPECT_EQ(plant.world.call(2, restart), Outcome::state_on_silent_host);
  EXPECT_EQ(silent, bit(0) | bit(1));
  EXPECT_FALSE(plant.world.resume(0));
  plant.host(0).start();
  ASSERT_TRUE(plant.world.resume(0));
  plant.host(1).start();
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 2222U);
}

TEST(Lost, SomeSeatSaysSoIfBothCopiesRestartWhileASpareIsFilled) {
  Scenario plant({.hosts = 3, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  const Duration give_up = plant.world.now() + 1s;
  while (plant.host(2).status(0).role != Role::learner && plant.world.now() < give_up) {
    plant.run_periods(0.002);
  }
  ASSERT_EQ(plant.host(2).status(0).role, Role::learner);
  plant.host(0).crash();
  plant.world.start_hosts();
  plant.world.run_for(2s);
  EXPECT_EQ(plant.host(2).status(0).role, Role::lost);
  plant.world.run_for(15s);
  EXPECT_EQ(plant.host(2).status(0).role, Role::lost);
}

}  // namespace
}  // namespace vplc::sim
