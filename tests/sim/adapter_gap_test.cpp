// What a primary's death or stall costs adapters whose connections move with it.
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

using replica::Milestone;

/// It runs at that period, at a random phase.
class Adapters {
 public:
  Adapters(Duration period, std::uint64_t seed, Level level = Level::k0_9)
      : world(setup_at(period, seed, level)), period_(period) {
    world.start_hosts();
    world.run_for(between(world.random(), 1500ms, 1500ms + period));
    EXPECT_EQ(world.primary(0), 0);
    since_ = world.now();
  }
  ~Adapters() { EXPECT_THAT(world.auditor().failures(), testing::IsEmpty()); }

  /// In periods, over the next twenty. A safe value counts as for ever.
  double longest_gap() {
    world.run_for(20 * period_);
    Duration longest{};
    StockDevice::Write last{{}, 0, Bytes(8)};
    for (const StockDevice::Write& write : world.stock()[{1, kValve}].log) {
      if (write.time > since_ && number_at(write) < number_at(last)) return HUGE_VAL;
      if (number_at(write) == number_at(last)) continue;
      if (write.time > since_) longest = std::max(longest, write.time - last.time);
      last = write;
    }
    return to_ms(std::max(longest, world.now() - last.time)) / to_ms(period_);
  }

  World world;

 private:
  static Setup setup_at(Duration period, std::uint64_t seed, Level level) {
    Setup setup = setup_of(seed, period, [&](plant::Controller& controller) {
      controller.period = period;
      controller.phase %= period;
      for (CouplerMap& each : controller.io.couplers) each.watchdog = 6 * period;
      for (DeviceMap& each : controller.io.devices) each.enip.emplace().originator = 0x0A00'00C8;
    });
    setup.plant.level = level;
    return setup;
  }

  Duration period_;
  Duration since_{};
};

double worst_death(Duration period, Level level = Level::k0_9) {
  double worst = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Adapters line(period, seed, level);
    line.world.host(0).crash();
    worst = std::max(worst, line.longest_gap());
  }
  return worst;
}

TEST(AdapterGap, ADeathCostsLessTheLongerThePeriodIs) {
  EXPECT_LE(worst_death(2ms), 1.9);
  EXPECT_LE(worst_death(10ms), 1.5);
  EXPECT_LE(worst_death(100ms), 1.25);
}

/// A primary of release 0.8.0 does not tell of its outputs.
TEST(AdapterGap, BeforeTheCommitAStandbyWaitsForTheRecord) {
  const double gap = worst_death(100ms, Level::k0_8);
  EXPECT_GT(gap, 1.6);
  EXPECT_LE(gap, 1.7);
}

TEST(AdapterGap, ACalmLineHasNoClaim) {
  for (const Duration period : {10ms, 100ms}) {
    Adapters line(period, 1);
    const std::uint64_t claims = line.world.auditor().count(Milestone::claimed);
    line.world.run_for(500 * period);
    EXPECT_EQ(line.world.auditor().count(Milestone::claimed), claims);
    EXPECT_LE(line.longest_gap(), 1.05);
  }
}

/// The old primary's late record then reaches a standby that has begun to claim.
TEST(AdapterGap, AStallThatEndsDuringTheClaimCostsNoMoreThanADeath) {
  constexpr Duration kFast = 2ms;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Adapters line(kFast, seed);
    World& world = line.world;
    const wire::Cycle cycle = world.status(0).cycle;
    while (world.status(0).cycle == cycle) world.run_for(10us);
    world.run_for(kFast / 5);
    world.host(0).freeze(kFast + kFast * static_cast<std::int64_t>(seed) / 250);
    EXPECT_LE(line.longest_gap(), 2) << "seed " << seed;
  }
}

}  // namespace
}  // namespace vplc::sim::stock
