// Open bugs. Each test names its file in journal/bugs, and fails once the bug is gone.
#include <gtest/gtest-spi.h>

#include "lab/sim/moments.hpp"
#include "sim/lone_faults.hpp"

namespace vplc::sim {
namespace {

/// For bugs that need a rare moment: whether any of so many seeds finds one.
bool happens(std::uint64_t seeds, const std::function<bool(std::uint64_t)>& history) {
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    if (history(seed)) return true;
  }
  return false;
}

bool runs_on(Scenario& plant) {
  plant.world.run_for(2s);
  return plant.machine().driven();
}

/// Whichever host wins the first step is the one that loses the field too.
void cut_off_in_two_steps(Scenario& plant, Duration length) {
  plant.world.excuse_deadlines();
  plant.world.cut(plant.world.between_hosts(0, 1), 1h);
  plant.run_periods(5);
  plant.world.cut(plant.world.between_host_and_field(plant.world.primary(0).value()), length);
}

// kb17-staggered-cut.md
TEST(KnownBugTakeover, AHostOfTwoThatIsCutOffInTwoStepsStopsNothing) {
  Scenario plant({.hosts = 2, .period = 20ms, .clients = 0});
  cut_off_in_two_steps(plant, 1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(runs_on(plant)), "runs_on");
}

TEST(Takeover, AHostOfTwoThatIsCutOffInTwoStepsLeavesOutputsSafe) {
  Scenario plant({.hosts = 2, .period = 20ms, .clients = 0});
  cut_off_in_two_steps(plant, 4s);
  EXPECT_TRUE(plant.stays_safe());
  plant.world.run_for(1s);
  EXPECT_TRUE(runs_on(plant));
}

// kb18-couplers-off-then-death.md
TEST(KnownBugTakeover, ADeathJustAfterMostSegmentsWentOffLosesNothing) {
  Scenario plant({.standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::size_t coupler : {1, 2}) plant.machine().set_power(coupler, false);
  plant.host(0).crash();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(runs_on(plant)), "runs_on");
}

// kb19-resume-with-no-copy-destroyed.md
TEST(KnownBugTakeover, ANewControllerOutlivesItsFirstHost) {
  const bool lost = happens(40, [](std::uint64_t datagrams) {
    World world(small_plant({.clients = 0}, 1));
    world.start_hosts();
    world.host(0).crash_after(datagrams);
    world.run_for(2s);
    world.host(0).mend();
    world.host(0).start();
    return !world.run_until([&] { return world.healthy(0); }, 5s);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "lost");
}

// kb19-resume-with-no-copy-destroyed.md
TEST(KnownBugTwoHosts, AStartOutlivesADeathWhileItIsStored) {
  const bool lost = happens(100, [](std::uint64_t seed) {
    Scenario plant({.hosts = 2, .period = 20ms, .clients = 0}, seed);
    World& world = plant.world;
    world.excuse_deadlines();
    EXPECT_TRUE(world.stop_cleanly());
    world.start_hosts();
    const auto records = [](const wire::Survey& each) { return each.start != wire::Epoch::none; };
    EXPECT_TRUE(world.run_until_sent(carrying<wire::Survey>(records), 3s));
    world.run_for(between(world.random(), {}, 1ms));
    plant.host(0).crash();
    plant.host(0).start();
    return !world.run_until([&] { return world.healthy(0); }, 15s);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "lost");
}

// kb19-resume-with-no-copy-destroyed.md
TEST(KnownBugTakeover, ALonePrimaryOutlivesARebootJustAfterItsStandbysDeath) {
  Scenario plant({.hosts = 2, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  plant.run_periods(10);
  plant.machine().reboot();
  plant.host(1).start();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(runs_on(plant)), "runs_on");
}

// kb20-stall-then-death.md
TEST(KnownBugTakeover, ADeathJustAfterASealLosesNothing) {
  const bool lost = happens(150, [](std::uint64_t datagrams) {
    Scenario plant({.couplers = 1, .period = 20ms, .clients = 0});
    plant.world.excuse_deadlines();
    plant.host(1).freeze(plant.periods(6));
    plant.host(0).crash_after(datagrams);
    plant.run_periods(6);
    plant.host(0).mend();
    return !runs_on(plant);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "lost");
}

// kb20-stall-then-death.md
TEST(KnownBugTakeover, ADeathWhileBothStandbysStallLosesNothing) {
  const bool lost = happens(150, [](std::uint64_t datagrams) {
    Scenario plant({.hosts = 4, .standbys = 2, .couplers = 1, .period = 20ms, .clients = 0});
    plant.world.excuse_deadlines();
    for (const std::uint32_t host : {1, 2}) plant.host(host).freeze(plant.periods(6));
    plant.host(0).crash_after(datagrams);
    plant.run_periods(6);
    plant.host(0).mend();
    return !runs_on(plant);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lost), "lost");
}

TEST(Takeover, TheLastHostOfThreeTakesBackACouplerThatRebootsBesideAnother) {
  Scenario plant({.standbys = 2, .segment = 2, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1}) {
    plant.host(host).crash();
    ASSERT_TRUE(runs_on(plant));
  }
  for (const std::size_t coupler : {0, 1}) {
    plant.machine().set_power(coupler, false);
    plant.run_periods(coupler == 0 ? 0 : 50);
    plant.machine().set_power(coupler, true);
    EXPECT_TRUE(runs_on(plant)) << coupler;
  }
}

TEST(Takeover, AHostThatAResumeHasReplacedGetsNoCouplerThatRebootsBesideAnother) {
  Scenario plant({.standbys = 2, .segment = 2, .clients = 0});
  World& world = plant.world;
  plant.judged = false;
  for (const std::uint32_t host : {1, 2}) plant.host(host).crash();
  ASSERT_TRUE(runs_on(plant));
  world.cut(world.around(bit(0)), 10s);
  for (const std::uint32_t host : {1, 2}) plant.host(host).start();
  world.run_for(2s);
  ASSERT_TRUE(world.resume(0, true));
  ASSERT_TRUE(runs_on(plant));
  for (const std::uint32_t host : {1, 2}) plant.host(host).crash();
  for (const bool on : {false, true}) plant.machine().set_power(0, on);
  plant.run_periods(4);
  EXPECT_FALSE(world.run_until([&] { return !plant.machine().safe(); }, 10s));
  EXPECT_FALSE(world.primary(0));
}

// doubted-log-beside-a-dead-host.md
TEST(KnownBugTakeover, AControllerWhoseCouplersAreOffAnswersIfAHostDiedDuringARestart) {
  Scenario plant({.standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, false);
  plant.world.run_for(1s);
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 5), Outcome::done);
  plant.host(1).set_presence(replica::Presence::departing);
  plant.world.run_for(1s);
  plant.host(1).stop();
  plant.world.run_for(1s);
  plant.host(2).set_presence(replica::Presence::departing);
  plant.world.run_for(1s);
  plant.host(2).stop();
  plant.host(1).start();
  plant.world.run_for(4s);
  ASSERT_EQ(plant.world.primary(0), 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 6), Outcome::done),
                          "write_tag");
}

// kb21-last-host-and-rebooted-coupler.md
TEST(KnownBugTakeover, TheLastHostOfThreeTakesBackARebootedCoupler) {
  Scenario plant({.standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1}) {
    plant.host(host).crash();
    ASSERT_TRUE(runs_on(plant));
  }
  plant.machine().reboot();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(runs_on(plant)), "runs_on");
}

// kb22-two-hosts.md
TEST(KnownBugTwoHosts, ACutThatBeginsInOneDirectionTimesNoLinkOut) {
  const bool timed_out = happens(200, [](std::uint64_t seed) {
    Scenario plant({.hosts = 2, .controllers = 2, .clients = 0, .linking = Linking::flagged}, seed);
    plant.world.excuse_deadlines();
    plant.run_periods(10);
    plant.world.cut(plant.world.from_to(seed % 2, 1 - seed % 2), 1h);
    plant.run_periods(plant.world.random().fraction());
    plant.world.cut(plant.world.between_hosts(0, 1), 1h);
    plant.run_periods(50);
    return plant.world.status(0).silent_feeds != 0;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(timed_out), "timed_out");
}

// kb22-two-hosts.md
TEST(KnownBugTwoHosts, OneCanResumeWhenTheOtherIsGoneForGood) {
  Scenario plant({.hosts = 2, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1}) plant.host(host).crash();
  plant.host(0).start();
  plant.world.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(plant.world.resume(0, true, 5s)), "resume");
}

/// Of 42 controllers on six hosts, after `fault`.
std::uint64_t trips_of_busy_plant(std::uint32_t standbys, std::uint64_t seed,
                                  const std::function<void(Trial&)>& fault) {
  const Shape shape{.hosts = 6,
                    .controllers = 42,
                    .standbys = standbys,
                    .couplers = 4,
                    .scan_cost = 35us,
                    .clients = 0,
                    .tuning = {.multicast = false}};
  Trial plant(shape, small_plant(shape, seed));
  EXPECT_TRUE(plant.start());
  fault(plant);
  plant.run_periods(20);
  std::uint64_t trips = 0;
  for (std::uint32_t i = 0; i < shape.controllers; ++i) trips += plant.world.machine(i).trips();
  return trips;
}

void slow_all_hosts(Trial& plant, double factor) {
  for (const double slowdown : {factor, 1.0}) {
    for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
      plant.world.host(host).set_slowdown(slowdown);
    }
    plant.run_periods(20);
  }
}

// kb26-bound-at-2-ms.md
TEST(KnownBugDeadlines, StallsThatAreHarmlessTogetherTripNothingWhenTheyComeApart) {
  // Every fifth period, each host stands still for three quarters of one, within `spread` of all.
  const auto trips_of_stalls = [](double spread, std::uint64_t seed) {
    return trips_of_busy_plant(2, seed, [&](Trial& plant) {
      World& world = plant.world;
      for (int round = 0; round < 20; ++round) {
        for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
          world.timeline().after(plant.periods(spread * world.random().fraction()),
                                 [&, host] { world.host(host).freeze(plant.periods(0.75)); });
        }
        plant.run_periods(5);
      }
    });
  };
  ASSERT_EQ(trips_of_stalls(0, 1), 0U);
  const bool tripped =
      happens(130, [&](std::uint64_t seed) { return trips_of_stalls(3, seed) > 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(tripped), "tripped");
}

// kb27-slow-spell.md
TEST(KnownBugDeadlines, ASlowSpellTripsNoMoreWithTwoStandbysThanWithOne) {
  const auto spell = [](Trial& plant) { slow_all_hosts(plant, 4.5); };
  const std::uint64_t with_one = trips_of_busy_plant(1, 1, spell);
  const std::uint64_t with_two = trips_of_busy_plant(2, 1, spell);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(with_two, with_one), "with_two");
}

// kb28-many-couplers.md
TEST(KnownBugDeadlines, OneFaultCostsAControllerOfTheMostSegmentsNoDeadline) {
  const Shape shape{
      .hosts = 4, .couplers = 128, .segment = 4, .tuning = {.lead = 0, .multicast = false}};
  const bool missed = happens(
      6000, [&](std::uint64_t seed) { return !failures_of_deaf_primary(shape, seed).empty(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(missed), "missed");
}

// kb29-large-records.md
TEST(KnownBugDeadlines, OneFaultDegradesNoScanWithLargeRecordsOnAGigabitLink) {
  const Shape shape{.standbys = 2,
                    .couplers = 1,
                    .link_bits_per_second = 1'000'000'000,
                    .clients = 0,
                    .large = true,
                    .tuning = {.lead = 0}};
  // The first standby dies while the second still lacks a rewritten recipe.
  const bool degraded = happens(100, [&](std::uint64_t seed) {
    Scenario plant(shape, seed);
    plant.world.excuse_deadlines();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_complete(); }, 3s));
    plant.host(1).crash_after(1 + plant.world.random().below(4));
    write_tag(plant.world, 0, "Changeover", 1);
    plant.run_periods(10);
    return plant.count(Milestone::went_on_alone) > 0;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(degraded), "degraded");
}

// kb30-jittery-network.md
TEST(KnownBugDeadlines, AKillOnAJitteryNetworkTripsNothing) {
  const bool tripped = happens(100, [](std::uint64_t seed) {
    const Shape shape{
        .hosts = 5, .standbys = 2, .couplers = 6, .segment = 2, .period = 40ms, .clients = 0};
    Trial plant(shape, small_plant(shape, seed));
    plant.start();
    plant.world.network().impair(
        {.affects = [](const Packet&) { return true; }, .most_delay = plant.periods(0.25)});
    plant.run_periods(20);
    const std::uint64_t before = plant.world.machine(0).trips();
    plant.world.host(plant.world.primary(0).value_or(0)).crash();
    plant.run_periods(10);
    return before == 0 && plant.world.machine(0).trips() > 0;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(tripped), "tripped");
}

// kb31-lossy-host-returns.md
TEST(KnownBugPlacement, ALossyHostDoesNotBecomeAStandbyAgainEvenOnce) {
  const bool returned = happens(30, [](std::uint64_t seed) {
    LossyAmongShunned plant(seed);
    return plant.comes_to(false, 2s) && plant.comes_to(true, 1s);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(returned), "returned");
}

}  // namespace
}  // namespace vplc::sim
