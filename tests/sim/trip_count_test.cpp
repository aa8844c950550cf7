// A primary counts a trip only if the outputs have gone safe.
#include <gtest/gtest-spi.h>

#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr int kWatchdog = 40;

class TripCount : public testing::Test {
 protected:
  static sim::Setup with_long_watchdogs(const Shape& shape) {
    sim::Setup setup = small_plant(shape, 1);
    for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers)
      coupler.watchdog = kWatchdog * shape.period;
    return setup;
  }

  /// The second coupler's segment hears nothing for so long.
  void cut_off_for(int periods) {
    plant.world.excuse_deadlines();
    plant.run_periods(5);
    const Address segment = plant.world.setup().plant.controllers[0].io.segments[1].address;
    const auto is_its_own = [=](const Packet& packet) {
      return packet.datagram.destination == segment || is_multicast(packet.datagram.destination);
    };
    plant.world.cut(is_its_own, plant.periods(periods));
    plant.run_periods(periods);
  }

  std::uint64_t trips() { return plant.world.status(0).activity.trips; }

  Shape shape{.clients = 0};
  Scenario plant{shape, with_long_watchdogs(shape)};
};

TEST_F(TripCount, ASilenceWithinTheWatchdogIsNone) {
  cut_off_for(kWatchdog / 2);
  plant.run_periods(2 * kWatchdog);
  EXPECT_EQ(trips(), 0U);
}

TEST_F(TripCount, ALongerOneCountsBeforeTheCouplerIsBack) {
  cut_off_for(kWatchdog + 3);
  EXPECT_EQ(trips(), 1U);
}

TEST_F(TripCount, ARebootCountsOnceHoweverLongTheSilenceBeforeIt) {
  for (const int periods : {0, kWatchdog / 2, 2 * kWatchdog}) {
    const std::uint64_t before = trips();
    cut_off_for(periods);
    for (const bool on : {false, true}) plant.machine().set_power(1, on);
    plant.run_periods(2 * kWatchdog);
    EXPECT_EQ(trips(), before + 1) << periods;
  }
}

TEST(TripsAroundATakeover, ADeposedPrimaryThatKeepsItsStandbyCountsNone) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Shape shape{.standbys = 2, .period = 20ms, .clients = 0};
    sim::Setup setup = small_plant(shape, seed);
    for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers)
      coupler.watchdog = kWatchdog * shape.period;
    Scenario plant(shape, std::move(setup));
    plant.world.excuse_deadlines();
    plant.world.cut(plant.world.around(0b011), 3s);
    plant.world.run_for(6s);
    ASSERT_EQ(plant.machine().trips(), 0U) << seed;
    EXPECT_EQ(plant.world.status(0).activity.trips, 0U) << seed;
  }
}

TEST(TripsInAWait, OnlyACouplerThatWentSafeCounts) {
  for (int periods = 1; periods < kWatchdog; periods += 3) {
    const Shape shape{
        .hosts = 2, .couplers = 1, .period = 20ms, .clients = 0, .stop_on_standby_loss = true};
    sim::Setup setup = small_plant(shape, periods);
    setup.plant.controllers[0].io.couplers[0].watchdog = kWatchdog * shape.period;
    Scenario plant(shape, std::move(setup));
    plant.world.excuse_deadlines();
    plant.host(1).freeze(plant.periods(periods));
    const bool went_safe = plant.world.run_until([&] { return plant.machine().safe(); }, 2s);
    plant.world.run_for(2s);
    EXPECT_EQ(plant.world.status(0).activity.trips, went_safe ? 1U : 0U) << periods;
  }
}

TEST(TripsAroundATakeover, OneThatBeginsUnderAnotherPrimaryIsCounted) {
  const Shape shape{.period = 20ms, .clients = 0};
  sim::Setup setup = small_plant(shape, 1);
  for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers) coupler.watchdog = 10s;
  Scenario plant(shape, std::move(setup));
  plant.judged = false;
  plant.machine().set_power(0, false);
  plant.world.run_for(1s);
  plant.host(0).crash();
  plant.world.run_for(1s);
  plant.machine().set_power(0, true);
  plant.world.run_for(12s);
  EXPECT_EQ(plant.world.status(0).activity.trips, 1U);
}

// takeover-counts-a-trip-again.md
TEST(KnownBugTripCount, OneThatTheDeadPrimaryHasCountedIsNotCountedAgain) {
  Scenario plant(Shape{.standbys = 2, .couplers = 1, .period = 20ms, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1, 2}) world.cut(world.between_host_and_field(host), 2s);
  world.run_for(1s);
  const std::uint64_t before = world.status(0).activity.trips;
  ASSERT_EQ(before, 1U);
  plant.host(0).crash();
  world.run_for(4s);
  ASSERT_EQ(plant.machine().trips(), 1U);
  const std::uint64_t counted = before + world.status(0).activity.trips;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counted, 1U), "counted");
}

TEST(TripsAroundATakeover, AnEarlierTripOnTheSameHostHidesNone) {
  Scenario plant(Shape{.hosts = 2, .couplers = 1, .period = 20ms, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  const auto trips = [&] { return plant.host(1).status(0).activity.trips; };

  // The second host counts a trip, and hands over before the coupler is back.
  plant.host(0).set_presence(replica::Presence::draining);
  ASSERT_TRUE(world.run_until([&] { return world.primary(0) == 1U; }, 2s));
  world.run_for(1s);
  for (const std::uint32_t host : {0, 1}) world.cut(world.between_host_and_field(host), 4s);
  world.run_for(1s);
  ASSERT_EQ(trips(), 1U);
  plant.host(0).set_presence(replica::Presence::serving);
  plant.host(1).set_presence(replica::Presence::draining);
  ASSERT_TRUE(world.run_until([&] { return world.primary(0) == 0U; }, 2s));
  plant.host(1).set_presence(replica::Presence::serving);
  world.run_for(8s);
  ASSERT_TRUE(world.all_healthy());

  const std::uint64_t real = plant.machine().trips();
  plant.host(1).freeze(plant.periods(10));
  plant.host(0).crash();
  world.run_for(2s);
  ASSERT_EQ(plant.machine().trips(), real + 1);
  EXPECT_GT(trips(), 1U);
}

}  // namespace
}  // namespace vplc::sim
