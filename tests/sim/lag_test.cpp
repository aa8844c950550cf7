// Trouble that all hosts share is no reason to repeat, to claim or to move a copy.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

/// Each host runs seven scans in one round, and is a standby for fourteen.
class Busy : public Scenario {
 public:
  explicit Busy(std::uint64_t seed, bool multicast = true)
      : Scenario(kShape, in_rounds(small_plant(kShape, seed), multicast)) {}

 private:
  static constexpr Shape kShape{
      .hosts = 6, .controllers = 42, .standbys = 2, .couplers = 4, .scan_cost = 35us, .clients = 0};

  static Setup in_rounds(Setup setup, bool multicast) {
    setup.plant.tuning.multicast = multicast;
    for (plant::Controller& controller : setup.plant.controllers) {
      controller.phase = kShape.period * (controller.seats[0] % 3) / 3;
    }
    return setup;
  }
};

std::uint64_t datagrams(Scenario& plant) {
  std::uint64_t sum = 0;
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
    sum += plant.host(host).datagrams_sent();
  }
  return sum;
}

void slow_all(Scenario& plant, double factor) {
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
    plant.host(host).set_slowdown(factor);
  }
}

void delay_field(Scenario& plant) {
  for (std::uint32_t controller = 0; controller < plant.shape.controllers; ++controller) {
    for (std::size_t segment = 0; segment < plant.shape.couplers / plant.shape.segment; ++segment)
      plant.world.machine(controller).set_lag(segment, plant.shape.period * 3 / 4, 1s);
  }
}

/// Seeds, with and without multicast. That saves two thirds of the usual datagrams, but no repeats.
constexpr std::array<std::pair<std::uint64_t, bool>, 6> kRuns{
    {{1, false}, {2, false}, {3, false}, {1, true}, {2, true}, {3, true}}};

TEST(Lag, HostsThatAllSlowDownSendHardlyMoreAndMoveNoCopy) {
  for (const auto& [seed, multicast] : kRuns) {
    Busy plant(seed, multicast);
    plant.run_periods(200);
    const std::uint64_t yielded = plant.count(Milestone::yielded);
    for (int spell = 0; spell < 5; ++spell) {
      const std::uint64_t start = datagrams(plant);
      plant.run_periods(30);
      const std::uint64_t usual = datagrams(plant) - start;
      slow_all(plant, 2.5);
      plant.run_periods(30);
      slow_all(plant, 1);
      // A round that takes longer is split, and each part has datagrams of its own.
      EXPECT_LT(datagrams(plant) - start - usual, multicast ? usual * 9 / 5 : usual * 4 / 3);
      plant.run_periods(30.3);
    }
    EXPECT_EQ(plant.count(Milestone::claimed), 0U);
    EXPECT_EQ(plant.count(Milestone::yielded), yielded);
  }
}

TEST(Lag, AFieldThatIsLateForAllIsNotFloodedWithRepeats) {
  for (const auto& [seed, multicast] : kRuns) {
    Busy plant(seed, multicast);
    plant.run_periods(200);
    const std::uint64_t start = datagrams(plant);
    plant.run_periods(3);
    const std::uint64_t usual = datagrams(plant) - start;
    plant.world.excuse_deadlines();
    delay_field(plant);
    plant.run_periods(3);
    EXPECT_LT(datagrams(plant) - start - usual, multicast ? usual * 11 / 2 : usual * 4) << seed;
  }
}

TEST(Lag, ALatePlantSendsLessWithMulticastThanWithoutAndMovesNoCopy) {
  const auto sent = [](bool multicast, bool by_field) {
    Busy plant(1, multicast);
    plant.run_periods(50);
    const std::uint64_t start = datagrams(plant);
    if (by_field) {
      plant.world.excuse_deadlines();
      delay_field(plant);
    } else {
      slow_all(plant, 2.5);
    }
    plant.run_periods(by_field ? 3 : 30);
    slow_all(plant, 1);
    EXPECT_EQ(plant.count(Milestone::claimed), 0U);
    return datagrams(plant) - start;
  };
  for (const bool by_field : {false, true})
    EXPECT_LT(sent(true, by_field), sent(false, by_field) * 3 / 4) << by_field;
}

TEST(Lag, HostsThatCannotKeepUpLeaveTheirControllersWhereTheyAre) {
  Busy plant(1);
  plant.world.excuse_deadlines();
  slow_all(plant, 6);
  plant.run_periods(20);
  const std::uint64_t at_onset = plant.count(Milestone::claimed);
  plant.run_periods(100);
  EXPECT_LT(plant.count(Milestone::claimed) - at_onset, plant.shape.controllers);
  slow_all(plant, 1);
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_healthy(); }, 100ms));
}

TEST(Lag, APrimaryThatIsHeardWorkingOffItsScansKeepsThem) {
  Busy plant(1);
  plant.run_periods(200);
  const wire::Cycle cycle = plant.host(0).status(0).cycle;
  while (plant.host(0).status(0).cycle == cycle) plant.world.run_for(10us);
  plant.run_periods(0.9);
  plant.host(0).set_slowdown(4);
  plant.run_periods(0.8);
  plant.host(0).set_slowdown(1);
  plant.run_periods(10);
  EXPECT_EQ(plant.count(Milestone::claimed), 0U);
}

TEST(Lag, LongScansMakeNoTakeoverLate) {
  for (const Duration cost : {300us, 400us, 500us}) {
    for (int phase = 0; phase < 10; ++phase) {
      SCOPED_TRACE(testing::Message() << format_duration(cost) << ", phase " << phase);
      Scenario plant({.hosts = 6, .controllers = 6, .standbys = 2, .scan_cost = cost, .clients = 0},
                     phase + 1);
      plant.run_periods(20 + phase / 10.0);
      plant.host(0).crash();
      plant.run_periods(20);
    }
  }
}

TEST(Lag, StallsOfEveryHostLeaveNoPlaceVacant) {
  for (const std::uint32_t hosts : {3, 6}) {
    Scenario plant({.hosts = hosts, .controllers = 3, .standbys = 2, .clients = 0});
    plant.world.excuse_deadlines();
    Random& random = plant.world.random();
    constexpr int kLooks = 2000;
    int complete = 0;
    for (int look = 0; look < kLooks; ++look) {
      // Each host loses about a tenth of its time.
      for (std::uint32_t host = 0; host < hosts; ++host) {
        if (random.chance(0.1)) plant.host(host).freeze(between(random, {}, plant.periods(2)));
      }
      plant.run_periods(1);
      complete += std::popcount(plant.world.status(0).members) == 2 ? 1 : 0;
    }
    EXPECT_GT(complete, kLooks * 3 / 4) << hosts << " hosts";
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_healthy(); }, 100ms));
  }
}

}  // namespace
}  // namespace vplc::sim
