#include "plant/placement.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

using Placement = Scratch;

Plant placed_again(Plant plant) {
  for (Controller& controller : plant.controllers) controller.seats.clear();
  place(plant);
  return plant;
}

/// How many of the first plant's controllers have another primary or standby in the second.
int moved(const Plant& before, const Plant& after) {
  int count = 0;
  for (const Controller& was : before.controllers) {
    const Controller& now = after.controllers[after.controller_index(was.name)];
    for (const int seat : {0, 1}) {
      if (before.hosts[was.seats[seat]].name == after.hosts[now.seats[seat]].name) continue;
      ++count;
      break;
    }
  }
  return count;
}

TEST_F(Placement, EveryHostOfTheReferenceLoadIsWorthKilling) {
  const Plant plant = generated();
  std::map<std::uint32_t, std::map<Duration, int>> primaries;
  std::map<std::uint32_t, int> standbys;
  std::map<std::uint32_t, double> cores;
  for (const Controller& controller : plant.controllers) {
    ++primaries[controller.seats[0]][controller.period];
    ++standbys[controller.seats[1]];
    cores[controller.seats[0]] += to_ms(controller.scan_cost) / to_ms(controller.period);
  }
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    EXPECT_THAT(primaries[host][2ms], testing::AnyOf(6, 7));
    EXPECT_THAT(primaries[host][10ms], testing::AnyOf(8, 9));
    EXPECT_EQ(primaries[host][100ms], 5);
    EXPECT_NEAR(standbys[host], 20, 3);
    // The mean is 0.133, and the costliest controller alone takes 0.1.
    EXPECT_LT(cores[host], 0.22);
  }
}

TEST_F(Placement, SeatsSpanThreeRacksAndStayAmongAFewPartners) {
  for (const std::uint32_t hosts : {7U, 30U, 31U, 200U}) {
    const Plant plant = generated({.hosts = hosts, .controllers = "2ms=1400", .couplers = 1});
    std::map<std::uint32_t, std::set<std::uint32_t>> partners;
    std::map<std::uint32_t, std::set<std::uint32_t>> spares;
    for (const Controller& controller : plant.controllers) {
      const std::vector<std::uint32_t>& seats = controller.seats;
      ASSERT_EQ(std::set(seats.begin(), seats.end()).size(), kPlacedSeats);
      const std::set racks{plant.hosts[seats[0]].rack, plant.hosts[seats[1]].rack,
                           plant.hosts[seats[2]].rack};
      ASSERT_EQ(racks.size(), 3U);
      partners[seats[0]].insert(seats[1]);
      spares[seats[0]].insert(seats.begin() + 1, seats.end());
    }
    for (std::uint32_t host = 0; host < hosts; ++host) {
      EXPECT_EQ(partners[host].size(), kPartners);
      EXPECT_LE(spares[host].size(), kPlacedSeats + 1);
    }
  }
}

TEST_F(Placement, SmallPlantsUseEveryHostTheyHave) {
  for (const std::uint32_t hosts : {1U, 2U, 3U, 4U}) {
    const Plant plant = generated({.hosts = hosts, .controllers = "2ms=1,10ms=1,100ms=2"});
    std::set<std::uint32_t> primaries;
    for (const Controller& controller : plant.controllers) {
      EXPECT_EQ(controller.seats.size(), hosts);
      primaries.insert(controller.seats[0]);
    }
    EXPECT_EQ(primaries.size(), hosts);
  }
  for (const Controller& each : generated({.controllers = "2ms=9", .standbys = 0}).controllers) {
    EXPECT_EQ(each.seats.size(), 1U);
  }
}

TEST_F(Placement, AHostWithMoreCoresTakesMoreAndUsesThemAll) {
  Plant plant = generated({.hosts = 3, .controllers = "2ms=60", .couplers = 1});
  plant.hosts[0].cores = 4;
  std::multiset<std::uint32_t> lanes;
  for (const Controller& controller : placed_again(plant).controllers) {
    if (controller.seats[0] == 0) lanes.insert(lane_of(plant.hosts[0], controller));
  }
  EXPECT_EQ(lanes.size(), 40U);
  EXPECT_THAT(std::set(lanes.begin(), lanes.end()), ElementsAre(0, 3, 6, 9));
}

TEST_F(Placement, TheOrderOfTheDescriptionDoesNotMatter) {
  const Plant plant = generated({.couplers = 1});
  Plant reversed = plant;
  std::ranges::reverse(reversed.hosts);
  std::ranges::reverse(reversed.controllers);
  reversed = placed_again(reversed);
  EXPECT_EQ(moved(plant, reversed), 0);
  EXPECT_EQ(plant.controllers.front().phase, reversed.controllers.back().phase);
}

TEST_F(Placement, OneMoreControllerMovesFewOthers) {
  const Plant plant = generated({.couplers = 1});
  int total = 0;
  for (std::size_t index = 0; index < 600; index += 20) {
    Plant without = plant;
    without.controllers.erase(without.controllers.begin() + index);
    total += moved(placed_again(without), plant);
  }
  EXPECT_LT(total / 30.0, 12);
}

TEST_F(Placement, FastControllersOfOnePairShareAPhaseAndPairsKeepApart) {
  const Plant plant = generated({.couplers = 1});
  std::map<std::pair<std::uint32_t, std::uint32_t>, Duration> by_pair;
  std::map<std::uint32_t, std::set<Duration>> by_host;
  std::map<Duration, std::array<int, 10>> tenths;
  for (const Controller& each : plant.controllers) {
    ++tenths[each.period].at(each.phase * 10 / each.period);
    if (each.period != 2ms) continue;
    EXPECT_EQ(by_pair.emplace(std::pair(each.seats[0], each.seats[1]), each.phase).first->second,
              each.phase);
    by_host[each.seats[0]].insert(each.phase);
    by_host[each.seats[1]].insert(each.phase);
  }
  for (const auto& [host, phases] : by_host) {
    Duration previous = *phases.rbegin() - 2ms;
    for (const Duration phase : phases) EXPECT_GT(phase - std::exchange(previous, phase), 60us);
  }
  for (const auto& [period, counts] : tenths) {
    EXPECT_LT(std::ranges::max(counts), 2 * std::ranges::min(counts)) << format_duration(period);
  }
}

TEST_F(Placement, ClassesFollowTheRatiosBetweenPeriods) {
  for (const double stretch : {1, 10}) {
    std::vector<std::uint32_t> classes;
    const Plant plant =
        generated({.controllers = "1ms=1,2ms=1,10ms=1,20ms=1,100ms=1", .stretch = stretch});
    for (const Controller& each : plant.controllers) classes.push_back(each.period_class);
    EXPECT_THAT(classes, ElementsAre(0, 0, 1, 1, 2));
  }
}

}  // namespace
}  // namespace vplc::plant
