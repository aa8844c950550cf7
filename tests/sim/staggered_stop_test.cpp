// Hosts that are stopped cleanly, but not at the same moment.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "sim/outage.hpp"

namespace vplc::sim {
namespace {

using replica::Presence;

bool starts_unasked(Scenario& plant) {
  plant.world.start_hosts();
  return plant.world.run_until([&] { return plant.world.all_healthy(); }, 5s + plant.periods(20));
}

/// With `cut`, the field stops too, until the next start.
void try_orders(Shape shape, bool cut = false) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    shape.hosts = 2 + seed % 3;
    shape.standbys = shape.coordinators_standbys = shape.hosts > 2 ? 1 + seed / 3 % 2 : 1;
    Scenario plant(shape, seed);
    plant.world.excuse_deadlines();
    std::vector<Duration> times;
    for (std::uint32_t host = 0; host < shape.hosts; ++host) {
      times.push_back(
          one_of<Duration>(plant.world.random(), {0s, 0s, 0s, 100ms, 1s, 3s, 3500ms, 7s}));
    }
    const auto field_stops = one_of<Duration>(plant.world.random(), {0s, 2990ms, 3990ms});
    const Duration outage = std::ranges::max(times) + 4s - field_stops;
    for (std::uint32_t host = 0; cut && host < shape.hosts; ++host) {
      plant.world.timeline().after(field_stops, [&plant, host, outage] {
        plant.world.cut(plant.world.between_host_and_field(host), outage);
      });
    }
    stop_at(plant, times);
    std::string story;
    for (const Duration time : times) story += " " + std::to_string(to_ms(time));
    EXPECT_TRUE(starts_unasked(plant)) << "seed " << seed << ", stopped at" << story;
  }
}

TEST(StaggeredStop, AControllerWithNoCouplersStartsAgain) {
  try_orders({.controllers = 2, .period = 50ms, .clients = 0, .coordinator = true});
}

TEST(StaggeredStop, AControllerWhoseFieldStopsTooStartsAgain) {
  try_orders({.period = 50ms, .clients = 0}, true);
}

TEST(StaggeredStop, AControllerWithALongPeriodStartsAgain) {
  try_orders({.period = 2s, .clients = 0});
}

TEST(StaggeredStop, AControllerThatNeedsAStandbyStartsAgain) {
  try_orders({.period = 2s, .clients = 0, .stop_on_standby_loss = true});
}

TEST(StaggeredStop, ADrainedHostStartsWhatNoOtherCan) {
  Scenario plant({.hosts = 4, .period = 50ms, .clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.world.start_hosts();
  for (const std::uint32_t host : {0, 1}) plant.host(host).set_presence(Presence::draining);
  EXPECT_TRUE(plant.world.run_until(
      [&] {
        return plant.world.all_healthy() && plant.host(0).vacated() && plant.host(1).vacated();
      },
      10s));
}

TEST(StaggeredStop, TwoHostsOfThreeStartAgainBesideALeftoverLearner) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Shape shape{.hosts = 3, .period = 3s, .clients = 0};
    shape.standbys = 1 + seed % 2;
    Scenario plant(shape, seed);
    plant.world.excuse_deadlines();
    plant.world.run_for(150ms * (seed / 2));
    stop_at(plant, std::array<Duration, 2>{});
    for (const std::uint32_t host : {0, 1}) plant.host(host).start();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_healthy(); }, plant.periods(20)))
        << "seed " << seed;
  }
}

/// The longest gap, in periods, when the primary's host is told to stop at any phase of a period.
/// From then on, the other two cannot reach each other for `parted`.
double longest_gap_of_a_departure(Duration parted) {
  double longest = 0;
  for (Duration phase{}; phase < 12s; phase += 50ms) {
    Scenario plant({.hosts = 3,
                    .standbys = 2,
                    .period = 12s,
                    .latency = 10ms,
                    .clients = 0,
                    .stop_on_standby_loss = true});
    plant.world.excuse_deadlines();
    plant.world.run_for(phase);
    if (parted > 0s) plant.world.cut(plant.world.between_hosts(1, 2), parted);
    stop_at(plant, std::array<Duration, 1>{});
    plant.run_periods(3);
    longest = std::max(longest, plant.longest_gap());
  }
  return longest;
}

TEST(StaggeredStop, ADepartureSkipsNoScanThatNeedsAStandby) {
  EXPECT_LT(longest_gap_of_a_departure(0s), 1.5);
}

// departure-skips-a-scan.md
TEST(KnownBugStaggeredStop, ADepartureSkipsNoScanThoughTheSuccessorIsSlowToPair) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_gap_of_a_departure(4s), 1.5), "longest_gap");
}

/// Two hosts and the field stop together, and the `last` host after them. It hears nothing for the
/// `outage`, which begins just before they depart.
bool starts_after_last_words(Duration outage, std::uint32_t last = 2) {
  Scenario plant({.hosts = 3, .standbys = 2, .period = 2s, .clients = 0});
  plant.world.excuse_deadlines();
  plant.world.timeline().after(2990ms, [&] {
    for (std::uint32_t host = 0; host < 3; ++host)
      plant.world.cut(plant.world.between_host_and_field(host), 8s);
    for (std::uint32_t host = 0; host < 3 && outage > 0s; ++host) {
      if (host != last) plant.world.cut(plant.world.between_hosts(host, last), outage);
    }
  });
  std::array<Duration, 3> times{};
  times[last] = 7s;
  stop_at(plant, times);
  return starts_unasked(plant);
}

TEST(StaggeredStop, ALastWordOutlastsAShortOutage) {
  for (std::uint32_t last = 0; last < 3; ++last) {
    for (const Duration outage : {20ms, 100ms, 300ms}) {
      EXPECT_TRUE(starts_after_last_words(outage, last)) << last << " for " << to_ms(outage);
    }
  }
}

// staggered-stop-loses-controllers.md
TEST(KnownBugStaggeredStop, APlantStartsAgainThoughALastWordWasLost) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(starts_after_last_words(1s)), "starts_after_last_words");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(starts_after_last_words(2s)), "starts_after_last_words");
}

TEST(StaggeredStop, NothingStartsUnaskedIfALastWordWasLost) {
  ASSERT_TRUE(starts_after_last_words(0s));
  EXPECT_FALSE(starts_after_last_words(2s));
}

}  // namespace
}  // namespace vplc::sim
