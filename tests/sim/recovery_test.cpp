// A plant that shares one machine, whose CPUs are all taken away now and then.
#include <gtest/gtest-spi.h>

#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

/// A fifth of the reference plant's 2 ms controllers, on a fifth of their CPUs.
class SharedMachine : public Scenario {
 public:
  explicit SharedMachine(std::uint64_t seed) : Scenario(kShape, shared(small_plant(kShape, seed))) {
    run_periods(100 + world.random().fraction());
    worst_gap();
  }

  void stop_all(double after, double length) {
    for (std::uint32_t cpu = 0; cpu < world.setup().cpus; ++cpu) {
      world.cpus()[cpu].take_away(world.now() + periods(after), periods(length));
    }
  }

  std::uint64_t field_datagrams_in(double length) {
    const std::uint64_t before = field_datagrams();
    run_periods(length);
    return field_datagrams() - before;
  }

  double worst_gap() {
    double worst = 0;
    for (std::uint32_t i = 0; i < shape.controllers; ++i) worst = std::max(worst, longest_gap(i));
    return worst;
  }

 private:
  static constexpr Shape kShape{.hosts = 6,
                                .controllers = 36,
                                .standbys = 2,
                                .couplers = 2,
                                .scan_cost = 20us,
                                .clients = 0,
                                .tuning = {.multicast = false}};

  static Setup shared(Setup setup) {
    for (plant::Controller& controller : setup.plant.controllers) {
      controller.phase = kShape.period * controller.seats[0] / kShape.hosts;
    }
    setup.cpus = 4;
    setup.lane_cpus = {{0}, {1}, {2}, {0}, {1}, {2}};
    setup.field_cpus = {3};
    return setup;
  }

  std::uint64_t field_datagrams() {
    std::uint64_t sum = 0;
    for (std::uint32_t i = 0; i < shape.controllers; ++i) {
      for (const std::uint64_t count : world.machine(i).effects()) sum += count;
    }
    return sum;
  }
};

TEST(Recovery, HiccupsCostNoDeadlineAndLittleWork) {
  SharedMachine plant(1);
  const std::uint64_t usual = plant.field_datagrams_in(8);
  for (int round = 0; round < 20; ++round) {
    for (const double after : {0.0, 1.25, 4.0}) plant.stop_all(after, 0.5);
    EXPECT_LT(plant.field_datagrams_in(8), usual * 5 / 4);
    plant.run_periods(12.05);
  }
  EXPECT_EQ(plant.count(Milestone::claimed), 0U);
}

TEST(Recovery, APauseOfAnyLengthMovesNoControllerAndLeavesNoStorm) {
  for (const double length : {1.3, 2.0, 2.6, 7.4, 200.0}) {
    SCOPED_TRACE(length);
    SharedMachine plant(2);
    const std::uint64_t usual = plant.field_datagrams_in(5);
    plant.world.excuse_deadlines();
    plant.stop_all(0, length);
    EXPECT_LT(plant.field_datagrams_in(length + 5), usual * 7 / 4);
    plant.world.hold_deadlines();
    EXPECT_LT(plant.field_datagrams_in(5), usual * 11 / 10);
    plant.run_periods(50);
    EXPECT_EQ(plant.count(Milestone::claimed), 0U);
  }
}

// pause-triples-the-frames.md
TEST(KnownBugRecovery, APauseAtAnyPhaseLeavesNoStorm) {
  constexpr double kLength = 1.3;
  double most = 0;
  for (int tenth = 0; tenth < 10; ++tenth) {
    SharedMachine plant(2);
    const auto usual = static_cast<double>(plant.field_datagrams_in(5));
    plant.run_periods(tenth / 10.0);
    plant.world.excuse_deadlines();
    plant.stop_all(0, kLength);
    most = std::max(most, static_cast<double>(plant.field_datagrams_in(kLength + 5)) / usual);
    plant.run_periods(50);
    EXPECT_EQ(plant.count(Milestone::claimed), 0U);
  }
  EXPECT_LT(most, 3.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(most, 1.75), "most");
}

TEST(Recovery, ADeathAmidEndlessStallsIsTakenOverWithinFivePeriods) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SharedMachine plant(seed);
    plant.world.excuse_deadlines();
    for (int stop = 0; stop < 40; ++stop) plant.stop_all(stop * 1.3, 0.4);
    plant.run_periods(10 + plant.world.random().fraction());
    plant.host(0).crash();
    plant.run_periods(20);
    EXPECT_TRUE(plant.machine().driven());
    EXPECT_LT(plant.worst_gap(), 5);
  }
}

TEST(Recovery, ADeathJustAfterASlowSpellTripsNothing) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SharedMachine plant(seed);
    plant.world.excuse_deadlines();  // The stalls make some inputs old.
    for (int stop = 0; stop < 8; ++stop) plant.stop_all(stop * 0.9, 0.3);
    plant.run_periods(8 + 2 * plant.world.random().fraction());
    plant.host(1).crash();
    plant.run_periods(10);
    EXPECT_LE(plant.worst_gap(), 2) << seed;
  }
}

TEST(Recovery, LossDuringHiccupsStartsNoStorm) {
  SharedMachine plant(3);
  const std::uint64_t usual = plant.field_datagrams_in(12);
  // A stall leaves time for one repeat, which may be lost too.
  plant.world.excuse_deadlines();
  plant.world.network().impair({.affects = [](const Packet&) { return true; }, .loss = 0.01});
  for (int round = 0; round < 20; ++round) {
    for (const double after : {0.0, 1.25, 4.0}) plant.stop_all(after, 0.4);
    EXPECT_LT(plant.field_datagrams_in(12.05), usual * 5 / 4);
  }
  EXPECT_LT(plant.worst_gap(), 2.5);
}

TEST(Recovery, ANewPrimarysFirstOutputsDoNotWaitForWordFromItsHeir) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.run_periods(20);
  plant.host(0).crash();
  plant.world.cut(carrying(wire::Kind::ack), plant.periods(1.6));
  const wire::Cycle inherited = plant.world.auditor().last_scanned(0);
  ASSERT_TRUE(plant.world.run_until([&] { return plant.count(Milestone::took_over) > 0; }, 1s));
  plant.run_periods(0.2);
  EXPECT_GT(plant.world.auditor().last_applied(0), inherited);
}

}  // namespace
}  // namespace vplc::sim
