// A scan starts half a period before its outputs are due. Times are in periods.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using plant::Release;
using replica::Presence;
using replica::Role;

Shape quick(Release release = Release::by_standby) {
  return {.period = 10ms, .clients = 0, .tuning = {.release = release}};
}

/// Its scans take a quarter of a period, so that a lost one is a missed deadline.
Shape slow(Release release) {
  return {.period = 10ms, .scan_cost = 2500us, .clients = 0, .tuning = {.release = release}};
}

/// For a host that behaves like one of release 0.2.0.
Layout without_lead(const World& world) {
  auto layout = std::make_shared<plant::Plant>(world.setup().plant);
  layout->tuning.lead = 0;
  return layout;
}

/// Has run until its scan times are known, and stands at the start of a scan.
class Leading : public Scenario {
 public:
  explicit Leading(const Shape& plant_shape = quick(), std::optional<std::uint32_t> old_host = {})
      : Scenario(plant_shape) {
    if (old_host) {
      world.excuse_deadlines();
      host(*old_host).crash();
      host(*old_host).adopt(without_lead(world));
      host(*old_host).start();
      run_periods(5);
      EXPECT_TRUE(world.run_until([&] { return world.all_at_home(); }, 60s));
      world.hold_deadlines();
    }
    settle();
  }
  /// Three lanes that spin, and so notice every stall of their own.
  static Leading spinning() {
    const Shape three{.hosts = 3, .standbys = 2, .period = 10ms, .clients = 0};
    Setup setup = small_plant(three, 1);
    setup.cpus = 3;
    setup.lane_cpus = {{0}, {1}, {2}};
    return {three, std::move(setup)};
  }
  Leading(const Shape& plant_shape, Setup setup) : Scenario(plant_shape, std::move(setup)) {
    settle();
  }
  void settle() {
    run_periods(20);
    run_to_scan();
    longest_gap();
  }

  /// Returns how long it took, or about 100 if it never came about.
  double time_until(const std::function<bool()>& condition) {
    constexpr double kStep = 0.005;
    int steps = 0;
    for (; steps < 20'000 && !condition(); ++steps) run_periods(kStep);
    return steps * kStep;
  }
  void run_to_scan() {
    const wire::Cycle before = world.status(0).cycle;
    ASSERT_LT(time_until([&] { return world.status(0).cycle > before; }), 2);
  }
  /// Looks so long from now, even in the middle of a client's call.
  void at(double delay, std::function<void()> look) {
    world.timeline().after(periods(delay), std::move(look));
  }
  wire::Cycle applied() { return world.auditor().last_released(0); }
  /// Starts to move the standby to host 2, and runs until that is paired too.
  void pair_a_second_standby() {
    host(1).set_presence(Presence::draining);
    ASSERT_LT(time_until([&] { return host(2).status(0).role == Role::standby; }), 99);
  }
  /// The longest gap, if `fault` comes so long from now.
  double gap_with(double delay, const std::function<void()>& fault) {
    run_periods(delay);
    fault();
    run_periods(8);
    return longest_gap();
  }
  double gap_with_kill(double delay, std::uint32_t victim) {
    return gap_with(delay, [&] { host(victim).crash(); });
  }
};

void for_each_phase(const std::function<void(Release, double)>& check) {
  for (const Release release : kReleases) {
    for (int step = 0; step < 25; ++step) {
      SCOPED_TRACE(testing::Message() << "release " << int(release) << ", step " << step);
      check(release, step * 0.04);
    }
  }
}

TEST(Lead, AWriteReachesTheOutputsOneLeadAfterItsScan) {
  for (const Release release : kReleases) {
    for (const double lead : {0.0, 0.5, 0.7}) {
      Leading plant({.period = 10ms, .clients = 0, .tuning = {.release = release, .lead = lead}});
      const wire::Cycle next = plant.world.status(0).cycle + 1;
      plant.at(1.02, [&] { EXPECT_EQ(plant.world.status(0).activity.changes, 1); });
      plant.at(0.97 + lead, [&] { EXPECT_EQ(plant.applied(), next - 1) << lead; });
      plant.at(1.03 + lead, [&] { EXPECT_EQ(plant.applied(), next) << lead; });
      EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 7), Outcome::done);
      plant.run_periods(2);
    }
  }
}

TEST(Lead, SafeValuesAreNotHeld) {
  using replica::RunCommand;
  for (const Release release : kReleases) {
    for (const bool faults : {false, true}) {
      Leading plant(quick(release));
      plant.world.excuse_deadlines();
      plant.at(0.97, [&] { EXPECT_FALSE(plant.machine().safe()); });
      plant.at(1.03, [&] { EXPECT_TRUE(plant.machine().safe()); });
      write_tag(plant.world, 0, "Divisor", faults ? 0 : 1,
                faults ? RunCommand::none : RunCommand::stop);
      plant.run_periods(2);
    }
  }
}

TEST(Lead, InputsAreAPeriodOldAtTheOutputs) {
  Leading plant;
  const auto ages = std::make_shared<std::vector<double>>();
  plant.world.network().impair({.affects = [&plant, ages](const Packet& packet) {
    for (const wire::Parcel& parcel : parcels_of(packet.datagram)) {
      const auto frame = message_in<wire::Frame>(parcel);
      if (!frame) continue;
      const Instant sampled = frame->sampled;
      ages->push_back(to_ms(packet.left - sampled.time_since_epoch()) / to_ms(plant.shape.period));
    }
    return false;
  }});
  plant.run_periods(10);
  EXPECT_THAT(*ages, testing::SizeIs(10 * plant.shape.couplers));
  EXPECT_THAT(*ages, testing::Each(testing::DoubleNear(1, 0.02)));
}

TEST(Lead, ALaneThatIsBehindWaitsLongerForItsPartner) {
  for (const bool dies : {false, true}) {
    Leading plant;
    const std::uint64_t before = plant.count(Milestone::claimed);
    const double gap = plant.gap_with(0.7, [&] {
      plant.host(1).freeze(plant.periods(0.85));
      dies ? plant.host(0).crash() : plant.host(0).freeze(plant.periods(1));
    });
    EXPECT_EQ(plant.count(Milestone::claimed) > before, dies);
    EXPECT_LT(gap, 1.5);
  }
}

TEST(Lead, AStandbyThatIsBehindSendsWhatItHoldsBeforeItTakesTheNextRecord) {
  Leading plant;
  plant.world.excuse_deadlines();
  const wire::Cycle held = plant.world.status(0).cycle;
  const auto sent = std::make_shared<bool>(false);
  plant.world.network().impair({.affects = [held, sent](const Packet& packet) {
    for (const wire::Parcel& parcel : parcels_of(packet.datagram)) {
      const auto frame = message_in<wire::Frame>(parcel);
      *sent = *sent || (frame && frame->scan.cycle == held);
    }
    return false;
  }});
  plant.run_periods(0.2);
  plant.host(1).freeze(plant.periods(1.4));
  plant.run_periods(1.35);
  ASSERT_EQ(plant.world.status(0).cycle, held + 1);
  *sent = false;  // Those were the primary's repeats, which it may be unable to afford.
  plant.run_periods(0.15);
  EXPECT_TRUE(*sent);
}

TEST(Lead, HidesAStallOfBothCopiesThatEndsBeforeTheOutputsAreDue) {
  for (const double lead : {0.0, 0.5}) {
    Leading plant({.period = 10ms, .clients = 0, .tuning = {.lead = lead}});
    const double gap = plant.gap_with(0.9, [&] {
      for (const std::uint32_t host : {0, 1}) plant.host(host).freeze(plant.periods(0.4));
    });
    EXPECT_NEAR(gap, lead == 0 ? 1.3 : 1, 0.04);
  }
}

TEST(Lead, AKillCostsOnlyTheWaitForARepeat) {
  for_each_phase([](Release release, double phase) {
    for (const std::uint32_t victim : {0, 1}) {
      Leading plant(quick(release));
      const bool sends = (victim == 1) == (release == Release::by_standby);
      EXPECT_LT(plant.gap_with_kill(phase, victim), sends ? 1.22 : 1.05);
    }
  });
}

TEST(Lead, ThePrimarySendsForADeadStandbyAsSoonAsAnswersAreOverdue) {
  for (int step = 0; step < 10; ++step) {
    Leading plant({.hosts = 4, .standbys = 2, .period = 100ms, .clients = 0});
    EXPECT_LT(plant.gap_with_kill(step * 0.1, 1), 1.06) << step;
  }
}

TEST(Lead, SlowAnswersDrawNoRepeat) {
  Leading plant({.hosts = 3, .standbys = 2, .period = 10ms, .latency = 600us, .clients = 0});
  const auto duplicates = [&] {
    return plant.machine().effects()[static_cast<std::size_t>(coupler::Effect::duplicate)];
  };
  const std::uint64_t before = duplicates();
  plant.run_periods(500);
  EXPECT_EQ(duplicates(), before);
}

TEST(Lead, ALaneThatHasStalledScansEarlyForAMinuteAndItsOutputsKeepTheirTime) {
  Leading plant({.hosts = 3, .standbys = 2, .period = 10ms, .clients = 0});
  // Now and then a review of the couplers keeps a scan at its usual time.
  const auto longest_lead = [&] {
    double longest = 0;
    for (int scan = 0; scan < 4; ++scan) {
      plant.run_to_scan();
      const wire::Cycle cycle = plant.world.status(0).cycle;
      longest = std::max(longest, plant.time_until([&] { return plant.applied() == cycle; }));
    }
    return longest;
  };
  EXPECT_NEAR(longest_lead(), 0.5, 0.03);
  for (std::uint32_t host = 0; host < 3; ++host) plant.host(host).freeze(plant.periods(0.9));
  plant.run_periods(10);
  plant.longest_gap();
  EXPECT_NEAR(longest_lead(), 0.8, 0.03);
  plant.world.run_for(61s);
  EXPECT_NEAR(longest_lead(), 0.5, 0.03);
  EXPECT_LT(plant.longest_gap(), 1.02);
}

/// Holds back the records that leave within so long from now, as a backlog would.
void delay_records(Leading& plant, double within, double delay) {
  plant.world.network().impair({.affects = carrying(wire::Kind::sync),
                                .until = plant.world.now() + plant.periods(within),
                                .least_delay = plant.periods(delay),
                                .most_delay = plant.periods(delay)});
}

TEST(Lead, APrimaryThatIsBackFromASharedStallHasTimeForItsBacklog) {
  Leading plant = Leading::spinning();
  plant.run_periods(0.9);
  for (std::uint32_t host = 0; host < 3; ++host) plant.host(host).freeze(plant.periods(0.5));
  delay_records(plant, 0.9, 0.5);
  plant.run_periods(8);
  EXPECT_EQ(plant.count(Milestone::claimed), 0U);
}

TEST(Lead, APrimaryThatStalledAloneIsNotWaitedForBecauseItIsBack) {
  Leading plant = Leading::spinning();
  const double gap = plant.gap_with(0.9, [&] {
    plant.host(0).freeze(plant.periods(0.43));
    delay_records(plant, 0.5, 1);
  });
  EXPECT_LT(gap, 1.1);
}

// The next scan is due at 1. Each standby stalls just before it would claim.
TEST(Lead, StandbysThatStallOnceTheRecordIsMissingStillClaimInTime) {
  for (const double back : {2.05, 2.15, 2.25, 2.35}) {
    Leading plant = Leading::spinning();
    plant.at(1.3, [&] { plant.host(1).freeze(plant.periods(back - 1.3)); });
    plant.at(1.55, [&] { plant.host(2).freeze(plant.periods(back - 1.55)); });
    EXPECT_LT(plant.gap_with_kill(0.7, 0), 2) << back;
  }
}

// docs/internals/protocol.md has these limits.
TEST(Lead, NoSingleStallOrDeathCostsMoreThanTheTimetableSays) {
  constexpr double kForEver = 0;
  for (const auto& [victim, limit] : {std::pair(0U, 1.05), {1U, 1.07}, {2U, 1.01}}) {
    for (const double length : {0.2, 0.4, 0.6, 0.9, 1.3, 2.5, kForEver}) {
      Leading plant({.hosts = 4, .standbys = 2, .period = 10ms, .clients = 0});
      double worst = 0;
      for (int step = 0; step < 10; ++step) {
        Host& host = plant.host(victim);
        worst = std::max(worst, plant.gap_with(step * 0.1, [&] {
          length == kForEver ? host.crash() : host.freeze(plant.periods(length));
        }));
        host.start();
        ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 60s));
        plant.run_periods(80);
        plant.settle();
      }
      EXPECT_LT(worst, limit) << "host " << victim << " for " << length;
    }
  }
}

TEST(Lead, AScanWaitsForLateAnswersAndNobodyTakesOver) {
  Leading plant;
  const wire::Cycle cycle = plant.world.status(0).cycle;
  // They come at 1.4, when the standby's usual patience has ended.
  plant.machine().set_lag(0, plant.periods(0.9), plant.periods(0.6));
  plant.run_periods(1.38);
  EXPECT_EQ(plant.world.status(0).cycle, cycle);
  plant.run_periods(0.05);
  EXPECT_EQ(plant.world.status(0).cycle, cycle + 1);
  plant.run_periods(5);
  EXPECT_LT(plant.longest_gap(), 1.05);
  EXPECT_EQ(plant.count(Milestone::claimed), 0);
}

TEST(Lead, AScanStopsWaitingInTimeForItsOwnOutputs) {
  Leading plant({.period = 10ms, .scan_cost = 1ms, .clients = 0});
  plant.world.excuse_deadlines();
  EXPECT_LT(plant.gap_with(0, [&] { plant.machine().set_power(2, false); }), 1.05);
}

TEST(Lead, ADeafPrimaryFencesNoOutputs) {
  for_each_phase([](Release release, double phase) {
    // It claims before the outputs of a quick scan are due, and after those of a slow one.
    for (const Shape& shape : {quick(release), slow(release)}) {
      Leading plant(shape);
      EXPECT_LT(plant.gap_with(phase, [&] { plant.world.cut(plant.world.to(0), 1h); }), 1.7);
    }
  });
}

TEST(Lead, APostponedScanDoesNotSlowALaterTakeover) {
  Leading plant;
  plant.gap_with(0.2, [&] { plant.world.cut(plant.world.to(0), plant.periods(3)); });
  ASSERT_TRUE(plant.becomes_healthy());
  ASSERT_EQ(plant.world.primary(0), 1);
  plant.run_to_scan();
  plant.longest_gap();
  EXPECT_LT(plant.gap_with_kill(0.8, 1), 1.05);
}

TEST(Lead, ANewStandbyStandsInFromItsFirstScan) {
  for_each_phase([](Release release, double phase) {
    Leading plant(slow(release));
    plant.pair_a_second_standby();
    EXPECT_LT(plant.gap_with_kill(phase, 0), 1.4);
  });
}

TEST(Lead, TwoStandbysSendWhatADeadPrimaryWasHolding) {
  for_each_phase([](Release release, double phase) {
    Leading plant(slow(release));
    plant.world.cut(carrying(wire::Kind::dismiss), 1h);
    plant.pair_a_second_standby();
    plant.run_to_scan();
    EXPECT_LT(plant.gap_with_kill(0.05 + phase * 0.9, 0), 1.4);
  });
}

TEST(Lead, APairOfWhichOneHasNoLeadSurvivesAKillEvenDuringAMove) {
  for_each_phase([](Release release, double phase) {
    for (const std::uint32_t old_host : {0, 1}) {
      for (const std::uint32_t victim : {0, 1}) {
        EXPECT_LT(Leading(slow(release), old_host).gap_with_kill(phase, victim), 1.7);
      }
      Leading plant(slow(release), old_host);
      plant.pair_a_second_standby();
      EXPECT_LT(plant.gap_with_kill(phase, 0), 1.7);
    }
  });
}

}  // namespace
}  // namespace vplc::sim
