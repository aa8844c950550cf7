// A lane's own scans, and the trouble that it is in, must not add to what a fault costs.
#include <gtest/gtest-spi.h>

#include "lab/sim/families.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

/// Each host runs one controller, whose scan takes so many hundredths of the period.
Shape busy(int percent, std::uint32_t standbys) {
  return {.hosts = 4,
          .controllers = 4,
          .standbys = standbys,
          .couplers = 4,
          .period = 100ms,
          .scan_cost = 1ms * percent,
          .clients = 0};
}

void expect_no_late_outputs(std::initializer_list<int> percents,
                            const std::function<Path(World&)>& path) {
  for (const int percent : percents) {
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
      Scenario plant(busy(percent, 2), seed);
      plant.run_periods(30 + plant.world.random().fraction());
      for (std::uint32_t each = 0; each < 4; ++each) plant.longest_gap(each);
      plant.world.cut(path(plant.world), 3s);
      plant.run_periods(40);
      for (std::uint32_t each = 0; each < 4; ++each)
        EXPECT_LT(plant.longest_gap(each), 2) << percent << "%, seed " << seed;
    }
  }
}

TEST(BusyLane, OutlivesAHostThatIsCutFromTheCouplers) {
  expect_no_late_outputs({20, 30}, [](World& world) { return world.between_host_and_field(1); });
}

TEST(BusyLane, AHostThatIsCutFromTheCouplersTripsNoneAtAnyPhase) {
  for (const std::uint32_t standbys : {1, 2}) {
    for (std::uint64_t seed = 1; seed <= 60; ++seed) {
      Scenario plant(busy(35, standbys), seed);
      // A scan's inputs can be too old, and a lone standby does not stay in its primary's rack.
      plant.judged = false;
      plant.run_periods(30 + plant.world.random().fraction());
      plant.world.cut(plant.world.between_host_and_field(1), 3s);
      plant.run_periods(40);
      for (std::uint32_t each = 0; each < 4; ++each)
        EXPECT_EQ(plant.world.machine(each).trips(), 0U) << standbys << " standbys, seed " << seed;
    }
  }
}

TEST(BusyLane, OutlivesTheLossOfMulticast) {
  expect_no_late_outputs({20, 30, 40}, [](World&) { return is_to_group; });
}

TEST(BusyLane, KeepsItsOnlyStandby) {
  const Shape shape = busy(30, 1);
  sim::Setup setup = small_plant(shape, 4);
  // A lone standby is never put into its primary's rack, whatever the order of the seats.
  setup.plant.hosts[3].rack = "another";
  Scenario plant(shape, std::move(setup));
  EXPECT_FALSE(plant.world.run_until([&] { return !plant.world.all_at_home(); }, 10s));
}

// long-scans-and-one-standby.md
TEST(KnownBugBusyLane, OutlivesACutWithScansOfTwoFifthsOfThePeriod) {
  double longest_gap = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Scenario plant(busy(40, 2), seed);
    plant.judged = false;
    plant.run_periods(30 + plant.world.random().fraction());
    for (std::uint32_t each = 0; each < 4; ++each) plant.longest_gap(each);
    plant.world.cut(plant.world.between_host_and_field(1), 3s);
    plant.run_periods(40);
    for (std::uint32_t each = 0; each < 4; ++each)
      longest_gap = std::max(longest_gap, plant.longest_gap(each));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_gap, 2), "longest_gap");
}

TEST(BusyLane, AsksWitnessesSeldomWhileItRecoversAndCouplersAreLate) {
  Scenario plant({.hosts = 6, .standbys = 2, .period = 20ms, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  for (std::uint32_t host = 0; host < 6; ++host) world.cut(world.between_host_and_field(host), 8s);
  const auto stall_for = [&](int rounds) {
    for (; rounds > 0; --rounds) {
      for (std::uint32_t host = 0; host < 6; ++host) plant.host(host).freeze(25ms);
      world.run_for(40ms);
    }
  };
  stall_for(20);
  const auto probes = std::make_shared<int>();
  world.network().watch(
      [&, probes](const Packet& packet) {
        if (!world.between_hosts(0, 5)(packet)) return;
        for (const wire::Parcel& parcel : parcels_of(packet.datagram)) {
          wire::Frame frame;
          wire::Reader body(parcel.body);
          body(frame);
          *probes += parcel.kind == wire::Kind::frame && frame.scan.epoch == wire::Epoch::none;
        }
      },
      world.now() + 4s);
  stall_for(100);
  EXPECT_GT(*probes, 0);
  EXPECT_LT(*probes, 50);
}

TEST(BusyLane, ATripBeforeAHaltCountsOnce) {
  Scenario plant({.period = 20ms, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  for (std::uint32_t host = 0; host < 3; ++host) world.cut(world.between_host_and_field(host), 2s);
  world.run_for(500ms);
  write_tag(world, 0, "BatchTarget", 0, replica::RunCommand::stop);
  world.run_for(3s);
  const auto trips = world.status(0).activity.trips;
  EXPECT_GT(trips, 0U);
  world.run_for(1s);
  EXPECT_EQ(world.status(0).activity.trips, trips);
}

TEST(BusyLane, ATripInAStallBeforeAHaltCountsOnce) {
  Scenario plant({.hosts = 1, .standbys = 0, .period = 20ms, .clients = 0});
  World& world = plant.world;
  world.excuse_deadlines();
  plant.host(0).freeze(plant.periods(10));
  plant.run_periods(9);
  write_tag(world, 0, "BatchTarget", 0, replica::RunCommand::stop);
  world.run_for(3s);
  EXPECT_EQ(world.status(0).activity.trips, 3U);
}

}  // namespace
}  // namespace vplc::sim
