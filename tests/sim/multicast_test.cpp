#include <gtest/gtest-spi.h>

#include "lab/sim/describe.hpp"
#include "lab/sim/families.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr Shape kFifteen{.hosts = 4, .standbys = 2, .couplers = 15, .clients = 0};

/// How many datagrams with such a message the hosts send in each of so many periods.
double sent_per_period(Scenario& plant, Path path, int periods) {
  const auto count = std::make_shared<int>();
  plant.world.network().watch(
      [=, path = std::move(path)](const Packet& packet) {
        *count += !packet.is_copy && path(packet) ? 1 : 0;
      },
      plant.world.now() + plant.periods(periods));
  plant.run_periods(periods);
  return static_cast<double>(*count) / periods;
}

double frames_per_scan(Scenario& plant) {
  return sent_per_period(plant, carrying(wire::Kind::frame), 20);
}

CouplerSet named_by(Scenario& plant, std::uint32_t host) {
  return plant.host(host).status(0).activity.couplers_without_multicast;
}

TEST(Multicast, OneFrameServesAllSegmentsAndTwoClaimsMakeATakeover) {
  Scenario plant(kFifteen);
  plant.demand_every_cycle();
  plant.run_periods(20);
  EXPECT_NEAR(frames_per_scan(plant), 1, 0.1);
  plant.host(0).crash();
  EXPECT_EQ(sent_per_period(plant, carrying(wire::Kind::claim), 4) * 4, 2);
  EXPECT_EQ(plant.count(Milestone::took_over), 1);
}

TEST(Multicast, FortyThreeSegmentsAreTwoGroups) {
  Scenario plant({.couplers = 128, .segment = 3, .period = 10ms, .clients = 0});
  plant.demand_every_cycle();
  plant.run_periods(20);
  EXPECT_NEAR(frames_per_scan(plant), 2, 0.1);
}

TEST(Multicast, ItCanBeSwitchedOff) {
  Scenario plant({.couplers = 15, .tuning = {.multicast = false}});
  EXPECT_EQ(sent_per_period(plant, is_to_group, 600), 0);
  EXPECT_EQ(sent_per_period(plant, carrying(wire::Kind::hail), 600), 0);
}

TEST(Multicast, ANetworkThatBeginsToDropItLosesNoScanAndIsNamedUntilItIsMended) {
  Scenario plant(kFifteen);
  plant.demand_every_cycle();
  plant.run_periods(20);
  plant.world.cut(is_to_group, 1h);
  plant.world.run_for(550ms);
  const std::uint64_t repeats = plant.count(Milestone::resent);
  plant.world.run_for(1100ms);
  EXPECT_EQ(plant.count(Milestone::resent), repeats);
  EXPECT_EQ(sent_per_period(plant, carrying(wire::Kind::shared_frame), 20), 0);
  EXPECT_EQ(named_by(plant, 0), all_below(15));
  plant.world.network().mend();
  plant.world.run_for(550ms);
  EXPECT_EQ(named_by(plant, 0), 0);
  EXPECT_NEAR(frames_per_scan(plant), 1, 0.2);
}

TEST(Multicast, AHostMayDieAsItFails) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Scenario plant(kFifteen, seed);
    plant.run_periods(20);
    // A primary that dies cannot repeat the frame that was lost just then.
    const bool loses_a_frame = seed % 3 == 0 && seed % 5 < 2;
    if (loses_a_frame) plant.world.excuse_deadlines();
    plant.world.cut(is_to_group, 1h);
    plant.run_periods(static_cast<double>(seed % 5));
    plant.host(seed % 3).crash();
    EXPECT_TRUE(plant.becomes_healthy());
    EXPECT_LT(plant.longest_gap(), loses_a_frame ? 2.1 : 1.5) << seed;
  }
}

TEST(KnownBugMulticast, APrimaryMayDieInThePeriodInWhichItFails) {
  double longest_gap = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Scenario plant(kFifteen, seed);
    plant.run_periods(20 + plant.world.random().fraction());
    plant.world.excuse_deadlines();
    plant.world.cut(is_to_group, 1h);
    plant.host(0).crash();
    plant.run_periods(10);
    longest_gap = std::max(longest_gap, plant.longest_gap());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest_gap, 2), "longest_gap");
}

TEST(Multicast, NoSegmentIsLeftWithoutFramesIfItFailsWhileAllHostsStall) {
  constexpr Shape kShape{.hosts = 6,
                         .controllers = 18,
                         .standbys = 2,
                         .couplers = 15,
                         .scan_cost = 35us,
                         .clients = 0};
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario plant(kShape, seed);
    plant.run_periods(30 + plant.world.random().fraction());
    plant.world.excuse_deadlines();
    for (std::uint32_t i = 0; i < kShape.controllers; ++i) plant.longest_gap(i);
    plant.world.cut(is_to_group, 1h);
    const Duration stall = plant.periods(0.3 + 0.6 * plant.world.random().fraction());
    for (std::uint32_t host = 0; host < kShape.hosts; ++host) plant.host(host).freeze(stall);
    plant.run_periods(20);
    for (std::uint32_t i = 0; i < kShape.controllers; ++i) EXPECT_LT(plant.longest_gap(i), 3);
  }
}

TEST(Multicast, OnlyTheSegmentThatItMissesGetsFramesOfItsOwn) {
  Scenario plant(kFifteen);
  plant.demand_every_cycle();
  plant.world.cut(
      [](const Packet& packet) { return is_to_group(packet) && packet.to->name.ends_with("/7"); },
      1h);
  plant.world.run_for(2s);
  EXPECT_NEAR(frames_per_scan(plant), 2, 0.2);
  EXPECT_EQ(named_by(plant, 1), only(7));
}

TEST(Multicast, SegmentsThatComeBackKnowingNothingOfItAreDrivenAtOnceWithNoAlarm) {
  Scenario plant(kFifteen);
  plant.run_periods(20);
  plant.world.excuse_deadlines();
  for (const bool on : {false, true}) {
    for (std::size_t i = 0; i < 15; ++i) plant.machine().set_power(i, on);
    plant.world.cut(is_to_group, 1h);
    plant.world.cut(carrying(wire::Kind::hail), 1h);
    plant.run_periods(20);
  }
  EXPECT_TRUE(plant.machine().driven());
  plant.world.run_for(3s);
  EXPECT_EQ(sent_per_period(plant, carrying(wire::Kind::shared_frame), 20), 0);
  EXPECT_EQ(named_by(plant, 0), 0);
}

TEST(Multicast, AFieldThatWasLateIsNotSentMoreAfterwards) {
  Scenario plant(kFifteen);
  plant.world.excuse_deadlines();
  for (int spell = 0; spell < 10; ++spell) {
    for (std::size_t i = 0; i < 15; ++i) plant.machine().set_lag(i, 50ms, 100ms);
    plant.world.run_for(250ms);
    EXPECT_LT(frames_per_scan(plant), 3);
  }
}

TEST(Multicast, AFieldThatIsLateGetsFewRepeats) {
  Scenario plant(kFifteen);
  plant.run_periods(20);
  for (std::size_t i = 0; i < 15; ++i) plant.machine().set_lag(i, plant.periods(0.3), 1s);
  EXPECT_LE(sent_per_period(plant, carrying(wire::Kind::frame), 4), 3);
}

TEST(Multicast, EitherOfTwoNetworksCarriesIt) {
  const Shape shape{.standbys = 2, .couplers = 15, .clients = 0, .two_networks = true};
  sim::Setup setup = small_plant(shape, 1);
  for (plant::Host& host : setup.plant.hosts)
    host.address = setup.plant.networks.in(0, host.address);
  for (SegmentMap& segment : setup.plant.controllers[0].io.segments)
    segment.address.ip = setup.plant.networks.in(0, segment.address.ip);
  Scenario plant(shape, std::move(setup));
  plant.demand_every_cycle();
  for (const std::size_t network : {0, 1}) {
    plant.world.cut(on_network(network, [](const Packet&) { return true; }), 2s);
    plant.world.run_for(2s - plant.periods(20));
    EXPECT_NEAR(frames_per_scan(plant), 2, 0.4);
  }
  EXPECT_LT(plant.longest_gap(), 1.1);
}

}  // namespace
}  // namespace vplc::sim
