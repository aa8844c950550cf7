// A running controller takes another period, and other settings. The families `tempo` and `rubato`
// add random faults.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "host/spec.hpp"
#include "scenario.hpp"
#include "settings_change.hpp"
#include "stock_line.hpp"

namespace vplc::sim {
namespace {

using replica::Request;

constexpr Duration kFirst = 10ms;

Shape shape_with(std::uint32_t standbys) {
  return {.hosts = 4, .standbys = standbys, .period = kFirst, .clients = 0};
}

/// It counts no pulses, since a longer period has too few scans for them.
struct Retimed : Scenario {
  Retimed(Duration period, std::uint32_t standbys = 2, std::uint64_t seed = 1)
      : Retimed(shape_with(standbys),
                with_period(small_plant(shape_with(standbys), seed), period)) {}
  Retimed(const Shape& plant_shape, sim::Setup setup) : Scenario(plant_shape, std::move(setup)) {}

  wire::Cycle scans_in(Duration time) {
    const wire::Cycle before = world.status(0).cycle;
    world.run_for(time);
    return world.status(0).cycle - before;
  }

  Change change{world};
};

TEST(NewPeriod, AppliesInOneScanAndCanBeUndone) {
  for (const Duration period : {1ms, 9ms, 11ms, 40ms, 250ms}) {
    Retimed plant(period);
    plant.demand_every_cycle();
    for (const Duration next : {period, kFirst, period}) {
      ASSERT_TRUE(plant.change.make());
      EXPECT_NEAR(plant.scans_in(40 * next), 40, 1) << format_duration(next);
      plant.change.turn_back();
    }
    EXPECT_EQ(plant.machine().trips(), 0);
    EXPECT_EQ(plant.count(Milestone::claimed), 0);
    EXPECT_EQ(plant.world.auditor().flagged_outputs(), 0);
  }
}

/// What a plant does that has long had its settings, in numbers that do not depend on its phases.
struct Habits {
  /// By kind, in 20 s.
  std::map<wire::Kind, double> messages;
  /// In periods: the longest gap in a takeover, and the time until outputs are safe with no host.
  double takeover = 0;
  double trip = 0;
  bool runs_alone = false;
};

Habits habits_of(Scenario& plant, Duration period) {
  World& world = plant.world;
  Habits habits;
  const auto messages = std::make_shared<std::map<wire::Kind, double>>();
  world.network().watch(
      [messages](const Packet& packet) {
        for (const wire::Parcel& parcel : parcels_of(packet.datagram)) ++(*messages)[parcel.kind];
      },
      world.now() + 20s);
  world.run_for(20s);
  habits.messages = *messages;
  plant.judged = false;
  plant.machine().take_longest_gap();
  plant.host(0).crash();
  world.run_for(1s + 30 * period);
  habits.takeover = to_ms(plant.machine().take_longest_gap()) / to_ms(period);
  for (const std::uint32_t host : {2, 3}) {
    plant.host(host).crash();
    world.run_for(2s + 30 * period);
  }
  habits.runs_alone = plant.machine().driven();
  plant.host(1).crash();
  for (; !plant.machine().safe() && habits.trip < 20; habits.trip += 0.25)
    world.run_for(period / 4);
  return habits;
}

TEST(NewSettings, APlantThatWasChangedToThemBehavesAsOneThatBeganWithThem) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Random random(seed);
    const auto draw = [&](std::initializer_list<Duration> periods) {
      Shape shape = shape_with(2);
      shape.period = one_of(random, periods);
      shape.stop_on_standby_loss = random.chance(0.5);
      return shape;
    };
    Shape before = draw({4ms, 10ms, 25ms});
    Shape after = draw({100ms, 400ms, 2s});
    if (seed % 2 == 0) std::swap(before, after);
    SCOPED_TRACE(fmt::format("{} to {}", to_ms(before.period), to_ms(after.period)));
    const Duration settling = 2s + 4 * std::max(before.period, after.period);

    const auto settings = settings_at(small_plant(before, seed).plant.controllers[0], after.period);
    settings->stop_on_standby_loss = after.stop_on_standby_loss;
    Retimed changed(before, with_settings(small_plant(before, seed), settings));
    changed.world.run_until([&] { return changed.world.all_at_home(); }, 200s);
    changed.change.tell_hosts();
    changed.change.ask();
    ASSERT_TRUE(changed.world.run_until([&] { return changed.change.is_made(); }, 10s) ||
                changed.change.finish());
    changed.world.run_for(settling);
    Habits got = habits_of(changed, after.period);

    Scenario born(after, seed);
    born.world.run_until([&] { return born.world.all_at_home(); }, 200s);
    born.world.run_for(settling);
    const Habits wanted = habits_of(born, after.period);

    for (const auto& [kind, count] : wanted.messages)
      EXPECT_NEAR(got.messages[kind], count, 6 + count / 4) << "kind " << static_cast<int>(kind);
    EXPECT_NEAR(got.takeover, wanted.takeover, 0.5);
    EXPECT_NEAR(got.trip, wanted.trip, 1);
    EXPECT_EQ(got.runs_alone, wanted.runs_alone);
  }
}

TEST(NewPeriod, StockDevicesWaitForNoFormerOneAtALaterStart) {
  constexpr Duration kLong = 1s;
  stock::Line line(with_period(stock::setup_of(1, kFirst, {}), kLong), [](World&) {});
  Change change(line.world);
  for (int turn = 0; turn < 2; ++turn) {
    ASSERT_TRUE(change.make());
    line.world.run_for(5 * kLong);
    change.turn_back();
  }
  ASSERT_TRUE(line.world.stop_cleanly());
  line.world.run_for(kLong);
  line.world.start_hosts();
  EXPECT_TRUE(line.world.run_until([&] { return line.is_on(stock::kValve); }, kLong));
}

TEST(NewPeriod, AShorterOneHidesNoOldDisksFromAResume) {
  Retimed plant(1ms);
  World& world = plant.world;
  world.excuse_deadlines();
  world.run_for(2s);
  std::vector<Disk::Contents> old;
  old.reserve(world.host_count());
  for (std::uint32_t host = 0; host < world.host_count(); ++host)
    old.push_back(plant.host(host).disk().contents());
  world.run_for(6s);
  for (std::uint32_t host = 0; host < world.host_count(); ++host) {
    plant.host(host).crash();
    plant.host(host).disk().replace(old[host]);
  }
  plant.change.tell_hosts();
  world.start_hosts();
  world.run_for(3s);
  std::vector<replica::StopDoubt> doubts;
  for (std::uint32_t host = 0; host < world.host_count() && doubts.empty(); ++host) {
    world.call(host, {0, [](Request& request) { request.kind = Request::Kind::restart; }, 3s,
                      [&](Outcome outcome, const Request& request) {
                        if (outcome == Outcome::done) doubts.push_back(request.doubt);
                      }});
  }
  EXPECT_THAT(doubts, testing::ElementsAre(replica::StopDoubt::old_state));
}

TEST(NewPeriod, SurvivesTheDeathOfAnyCopyAfterAnyDatagram) {
  for (const Duration period : {2ms, 12ms, 100ms}) {
    for (const std::uint32_t standbys : {1, 2}) {
      for (std::uint32_t victim = 0; victim <= standbys; ++victim) {
        for (std::uint32_t datagrams = 0; datagrams < 16; ++datagrams) {
          SCOPED_TRACE(fmt::format("{} {} h{} {}", to_ms(period), standbys, victim, datagrams));
          Retimed plant(period, standbys, datagrams + 1);
          plant.demand_every_cycle();
          plant.change.tell_hosts();
          plant.change.ask();
          plant.host(victim).crash_after(datagrams);
          plant.world.run_for(10 * std::max(period, kFirst));
          EXPECT_TRUE(plant.change.finish());
          EXPECT_TRUE(plant.becomes_healthy());
          EXPECT_EQ(plant.machine().trips(), 0);
        }
      }
    }
  }
}

TEST(NewPeriod, ALongerOneWaitsUntilEverySegmentHasHeardOfIt) {
  Retimed plant(100ms);
  plant.world.cut(carrying(wire::Kind::notice), 500ms);
  plant.change.tell_hosts();
  plant.change.ask();
  plant.world.run_for(400ms);
  EXPECT_FALSE(plant.change.is_made());
  EXPECT_TRUE(plant.change.finish());
  plant.world.run_for(1s);
  EXPECT_EQ(plant.machine().trips(), 0);
}

TEST(NewPeriod, TheWatchdogOfAShorterOneHoldsTwoOldPeriodsLater) {
  Retimed plant(2ms);
  ASSERT_TRUE(plant.change.make());
  plant.world.run_for(2 * kFirst + 6ms);
  plant.world.excuse_deadlines();
  plant.judged = false;
  for (std::uint32_t host = 0; host < 4; ++host) plant.host(host).crash();
  plant.world.run_for(4100us);
  EXPECT_TRUE(plant.machine().safe());
}

TEST(NewPeriod, AnotherMakersCouplerTakesAnyThatItsWatchdogCovers) {
  const Shape shape = shape_with(2);
  for (const auto& [period, fits] : {std::pair{2ms, true}, {25ms, true}, {26ms, false}}) {
    sim::Setup setup = small_plant(shape, 1);
    setup.has_foreign_couplers = true;
    plant::Controller& controller = setup.plant.controllers[0];
    for (CouplerMap& coupler : controller.io.couplers) coupler.watchdog = 50ms;
    const auto settings = std::make_shared<Settings>(controller.settings());
    settings->period = period;
    Retimed plant(shape, with_settings(setup, settings));
    EXPECT_EQ(plant.change.make(), fits);
    plant.host(0).crash();
    plant.world.run_for(1s);
    EXPECT_EQ(plant.machine().trips(), 0);
  }
}

TEST(NewSettings, OnStandbyLossHoldsFromTheScanOfTheChange) {
  const Shape shape{.hosts = 2, .period = kFirst, .clients = 0};
  const sim::Setup setup = small_plant(shape, 1);
  const auto settings = settings_at(setup.plant.controllers[0], kFirst);
  settings->stop_on_standby_loss = true;
  Retimed plant(shape, with_settings(setup, settings));
  ASSERT_TRUE(plant.change.make());
  plant.run_periods(3);
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  EXPECT_TRUE(plant.stays_safe());
  plant.change.turn_back();
  ASSERT_TRUE(plant.change.make());
  plant.run_periods(5);
  EXPECT_TRUE(plant.machine().driven());
  plant.host(1).start();
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(NewPeriod, NoLinkLapsesWhileOneEndHasAnother) {
  Shape shape = shape_with(2);
  shape.controllers = 2;
  shape.linking = Linking::flagged;
  for (const Duration period : {2ms, 100ms}) {
    Retimed plant(shape, with_period(small_plant(shape, 1), period));
    const plant::Loaded& first = plant.world.setup().programs[0];
    const plant::Loaded& next = plant.world.setup().other_programs[0];
    for (const auto& [from, to] : {std::pair{&first, &next}, {&next, &first}}) {
      // Only the first controller is offered it.
      for (std::uint32_t host = 0; host < shape.hosts; ++host) {
        const auto prepare = [&, to = to](Request& request) {
          request.kind = Request::Kind::offer;
          request.as_newest = true;
          request.offered = host::edition_of(*to);
        };
        plant.world.call(host, {0, prepare, 1s, [](Outcome, const Request&) {}});
      }
      ASSERT_TRUE(plant.change.finish());
      plant.world.run_for(1s);
      plant.change.turn_back();
    }
    EXPECT_EQ(plant.finish().counts.link_lapses, 0);
  }
}

/// The line checks for two writers, and for outputs that go back.
TEST(NewPeriod, StockDevicesHaveOneWriterAndStayOnThroughATakeover) {
  for (const Duration period : {1ms, 8ms, 60ms}) {
    for (Duration delay{}; delay < 5 * kFirst; delay += 1700us) {
      SCOPED_TRACE(fmt::format("{} {}", to_ms(period), to_ms(delay)));
      const bool dies = delay.count() % 200'000 == 0;
      stock::Line line(with_period(stock::setup_of(1, kFirst * 3 / 2, {}), period), [](World&) {});
      Change change(line.world);
      change.tell_hosts();
      change.ask();
      line.world.run_for(delay);
      // One that is cut off from the others goes on writing for as long as its lease lasts.
      dies ? line.world.host(0).crash() : line.world.cut(line.world.around(bit(0)), 1s);
      line.world.run_for(10 * std::max(period, kFirst));
      EXPECT_TRUE(change.finish());
      line.world.run_for(10 * std::max(period, kFirst));
      EXPECT_LE(line.longest_gap(), 3 * std::max(1.0, to_ms(period) / to_ms(kFirst)));
    }
  }
}

TEST(NewPeriod, ATakeoverWaitsOnlyUntilTheLastLongerLeaseHasEnded) {
  constexpr Duration kLong = 600ms;
  for (const bool dies : {false, true}) {
    stock::Line line(with_period(stock::setup_of(1, kFirst, {}), kLong), [](World&) {});
    Change change(line.world);
    ASSERT_TRUE(change.make());
    line.world.run_for(5 * kLong);
    change.turn_back();
    ASSERT_TRUE(change.make());
    line.world.run_for(kLong / 2);
    line.measure_from_now();
    dies ? line.world.host(0).crash()
         : line.world.host(0).set_presence(replica::Presence::draining);
    line.world.run_for(3 * kLong);
    EXPECT_NE(line.primary(), 0);
    EXPECT_LE(line.longest_gap(), 3) << dies;
  }
}

constexpr Duration kVeryLong = 1200ms;

/// In periods. A copy that has missed a change to a shorter period takes over so long `after` it.
double gap_of_a_newcomer(Duration after) {
  stock::Line line(with_period(stock::setup_of(1, kFirst, {}), kVeryLong), [](World&) {});
  Change change(line.world);
  EXPECT_TRUE(change.make());
  line.world.run_for(5 * kVeryLong);
  change.turn_back();
  EXPECT_TRUE(change.make());
  line.world.host(1).set_presence(replica::Presence::draining);
  line.world.run_for(after);
  line.measure_from_now();
  line.world.host(0).crash();
  line.world.run_for(3 * kVeryLong);
  return line.longest_gap();
}

TEST(NewPeriod, NorDoesOneByACopyThatHasMissedTheChange) {
  EXPECT_LE(gap_of_a_newcomer(kVeryLong / 2), 3);
}

// second-takeover-waits-for-an-ended-lease.md
TEST(KnownBugNewPeriod, ANewCopyThatTakesOverDuringALongLeaseWaitsOnlyForThat) {
  const double gap = gap_of_a_newcomer(kVeryLong / 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(gap, to_ms(kVeryLong / 2) / to_ms(stock::kPeriod)), "gap");
}

TEST(NewSettings, AShorterWatchdogCountsFromTheLastReadingOfAStockDevice) {
  const sim::Setup setup = stock::setup_of(1, kFirst, [](plant::Controller& controller) {
    controller.io.couplers[stock::kValve].watchdog = 30s;
  });
  const auto settings = settings_at(setup.plant.controllers[0], kFirst);
  settings->couplers[stock::kValve].watchdog = 6 * kFirst;
  for (const bool is_silent_before : {false, true}) {
    stock::Line line(with_settings(setup, settings), [](World&) {});
    line.device(stock::kValve).unheard_by = is_silent_before ? 7 : 0;
    line.world.run_for(20 * kFirst);
    ASSERT_TRUE(Change(line.world).make());
    line.device(stock::kValve).unheard_by = 7;
    line.world.run_for(9 * kFirst);
    EXPECT_EQ(line.world.status(0).valid_couplers, only(stock::kMotor));
  }
}

}  // namespace
}  // namespace vplc::sim
