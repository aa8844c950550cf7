// Couplers that reboot, trip or fall silent.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(Couplers, ComeBackUnattendedAfterAllRebootAtOnce) {
  Scenario plant;
  plant.world.excuse_deadlines();
  plant.machine().reboot();
  EXPECT_TRUE(plant.becomes_healthy());
  plant.world.hold_deadlines();
  plant.run_periods(5);
  plant.host(0).crash();
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Couplers, FollowNoDeposedCopyAfterAReboot) {
  Scenario plant;
  plant.world.cut(plant.world.around(bit(0)), plant.periods(50));
  plant.world.cut(plant.world.between_hosts(0, 1), 1h);
  plant.world.cut(plant.world.between_hosts(0, 2), 1h);
  plant.run_periods(49);
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.around(bit(1) | bit(2)), 1h);
  plant.machine().reboot();
  EXPECT_TRUE(plant.stays_safe());
}

TEST(Couplers, InAFieldThatIsASecondBehindSplitNoHistoryAndLoseNoController) {
  Scenario plant;
  plant.world.excuse_deadlines();
  plant.machine().set_lag(0, 1s, 2s);
  plant.machine().set_lag(1, 300ms, 2s);
  plant.world.run_for(100ms);
  plant.host(0).freeze(plant.periods(5));
  plant.world.run_for(3s);
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Couplers, ShowTheProgramThatTheyTripped) {
  Scenario plant;
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.around(0b111), plant.periods(5));
  plant.run_periods(5);
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_GE(read_tag(plant.world, 0, "Trips").value_or(0), 1U);
  plant.count_pulses();
}

TEST(Couplers, CanStaySafeUntilReset) {
  Scenario plant({.stay_safe = true});
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.around(0b111), plant.periods(5));
  EXPECT_TRUE(plant.stays_safe());
  plant.machine().reset_trips();
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Couplers, ThatFallSilentAreMarkedInvalid) {
  for (const bool substitute : {false, true}) {
    Scenario plant({.substitute = substitute});
    plant.world.excuse_deadlines();
    plant.machine().set_power(1, false);
    plant.run_periods(5);
    EXPECT_EQ(plant.world.status(0).valid_couplers, 0b101U);
    EXPECT_EQ(read_tag(plant.world, 0, "Status[1]").value_or(0xff) & kStatusValid, 0U);
    const std::uint32_t input = read_tag(plant.world, 0, "Inputs[1]").value_or(0);
    EXPECT_NE(input, 0U);
    EXPECT_EQ(input == 0x5a5a, substitute);
  }
}

TEST(Couplers, InAFieldThatIsStillBehindAtTheNextStartSplitNoHistory) {
  for (const bool cleanly : {true, false}) {
    Scenario plant({.period = 10ms, .clients = 0});
    plant.world.excuse_deadlines();
    plant.machine().set_lag(0, 5s, 6s);
    plant.world.run_for(10ms);
    if (cleanly) {
      ASSERT_TRUE(plant.world.stop_cleanly());
    } else {
      for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).crash();
    }
    plant.world.start_hosts();
    ASSERT_TRUE(cleanly || plant.world.resume(0));
    plant.world.run_for(11s);
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

TEST(Couplers, ThatAloneGetAScanAndApplyItAfterTheNextStartShowNoEarlyRelease) {
  Scenario plant({.period = 10ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.machine().set_lag(0, 5s, 6s);
  plant.world.cut(
      [](const Packet& packet) { return packet.to->name == "c1/1" || packet.to->name == "c1/2"; },
      10ms);
  plant.world.run_for(30ms);
  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.world.start_hosts();
  plant.world.run_for(11s);
  EXPECT_TRUE(plant.becomes_healthy());
}

}  // namespace
}  // namespace vplc::sim
