// A controller with stock devices on four hosts: a primary, two standbys and a tie-breaker.
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

using Racks = std::array<const char*, 4>;
/// The first is what a placement gives in three racks. Named hosts and healing may give the others.
constexpr std::array kLayouts{Racks{"a", "b", "b", "c"}, Racks{"a", "b", "a", "c"},
                              Racks{"a", "b", "c", "a"}, Racks{"a", "b", "c", "b"},
                              Racks{"a", "b", "c", "c"}, Racks{"a", "b", "c", "d"}};

Line line_in(const Racks& racks, std::uint64_t seed) {
  Setup setup = setup_of(seed, kPeriod, {}, 4);
  setup.plant.controllers[0].standbys = 2;
  for (std::size_t host = 0; host < racks.size(); ++host)
    setup.plant.hosts[host].rack = racks[host];
  return {std::move(setup), [](World&) {}};
}

/// Calls `history` with lines of every layout, at many phases. Returns their longest gap.
double in_each_layout(const std::function<void(Line&, const Racks&, std::uint64_t seed)>& history) {
  double longest = 0;
  for (std::uint64_t seed = 0; seed < 24 * kLayouts.size(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const Racks& racks = kLayouts[seed % kLayouts.size()];
    Line line = line_in(racks, seed + 1);
    history(line, racks, seed / kLayouts.size());
    line.world.run_for(500ms);
    EXPECT_EQ(line.motor_starts(), 1);
    longest = std::max(longest, line.longest_gap());
  }
  testing::Test::RecordProperty("gap", std::to_string(longest));
  return longest;
}

TEST(TwoStandbys, OneLateHostOtherThanThePrimaryMovesNothing) {
  const double gap = in_each_layout([](Line& line, const Racks&, std::uint64_t seed) {
    const wire::Epoch epoch = line.world.status(0).epoch;
    line.world.host(1 + seed % 3)
        .freeze(between(line.world.random(), kPeriod / 2, kPeriod * 19 / 20));
    line.world.run_for(20 * kPeriod);
    EXPECT_EQ(line.world.status(0).epoch, epoch);
  });
  EXPECT_LE(gap, 1.05);
}

TEST(TwoStandbys, TheDeathOfAnyHostLeavesAStandbyAtAllTimes) {
  const double gap = in_each_layout([](Line& line, const Racks&, std::uint64_t seed) {
    line.world.host(seed % 4).crash();
    line.world.run_for(20 * kPeriod);
    EXPECT_EQ(line.world.auditor().count(replica::Milestone::went_on_alone), 0U);
    EXPECT_EQ(line.world.auditor().count(replica::Milestone::sealed), 0U);
    EXPECT_EQ(line.world.status(0).state, replica::RunState::protected_);
  });
  EXPECT_LE(gap, 2);
}

TEST(TwoStandbys, AnyRackMayDie) {
  const double gap = in_each_layout([](Line& line, const Racks& racks, std::uint64_t seed) {
    for (std::uint32_t host = 0; host < racks.size(); ++host) {
      if (std::string_view(racks[host]) == racks[seed % 4]) line.world.host(host).crash();
    }
  });
  EXPECT_LE(gap, 3);
}

TEST(TwoStandbys, AnyRackMayBeCutOff) {
  const double gap = in_each_layout([](Line& line, const Racks& racks, std::uint64_t seed) {
    std::uint64_t rack = 0;
    for (std::uint32_t host = 0; host < racks.size(); ++host) {
      if (std::string_view(racks[host]) == racks[seed % 4]) rack |= bit(host);
    }
    line.world.cut(line.world.around(rack), 300ms);
    line.cut_from_devices(rack);
  });
  EXPECT_LE(gap, 3);
}

/// The lease must not rest on a scan that the copy which takes over may lack.
TEST(TwoStandbys, ThePrimaryMayDieWhileAStandbyLags) {
  const double gap = in_each_layout([](Line& line, const Racks&, std::uint64_t seed) {
    World& world = line.world;
    const Duration lag = between(world.random(), kPeriod / 2, 2 * kPeriod);
    world.cut(world.from_to(0, 1 + seed % 2), lag);
    world.run_for(between(world.random(), {}, lag));
    world.host(0).crash();
  });
  EXPECT_LE(gap, 3);
}

/// A Line's end checks that no output goes back.
TEST(TwoStandbys, OneStandbysWordGivesNoLease) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Line line = line_in(kLayouts[0], seed);
    World& world = line.world;
    // The primary clears scans with one standby. The other lacks them, and wins the tie-breaker.
    const std::uint32_t other = 1 + seed % 2;
    world.cut(world.around(bit(other) | bit(3)), 1s);
    world.host(other).freeze(kPeriod * 7 / 2);
    world.run_for(20 * kPeriod);
    EXPECT_EQ(line.device(kValve).log.back().host, other) << "seed " << seed;
  }
}

TEST(TwoStandbys, TheSecondGetsTheControllerIfOnlyItReachesTheDevices) {
  const double gap = in_each_layout([](Line& line, const Racks&, std::uint64_t) {
    line.cut_from_devices(bit(0) | bit(1));
    line.world.run_for(20 * kPeriod);
    EXPECT_EQ(line.primary(), 2);
  });
  EXPECT_LE(gap, 3);
}

TEST(TwoStandbys, ACopyMayStallJustAfterTheTieBreakerHasDied) {
  const double gap = in_each_layout([](Line& line, const Racks&, std::uint64_t seed) {
    line.world.host(3).crash();
    line.world.host(seed % 3).freeze(between(line.world.random(), kPeriod / 2, kPeriod * 5 / 2));
  });
  EXPECT_LE(gap, 4);
}

TEST(TwoStandbys, AnyTwoHostsMayBeShutDownTogether) {
  const double gap = in_each_layout([](Line& line, const Racks&, std::uint64_t seed) {
    World& world = line.world;
    const std::array<std::uint64_t, 2> pair{seed % 4, (seed + 1 + seed / 4 % 3) % 4};
    const auto are_empty = [&] {
      return world.host(pair[0]).vacated() && world.host(pair[1]).vacated();
    };
    for (const auto step : {replica::Presence::shutting_down, replica::Presence::departing}) {
      for (const std::uint64_t host : pair) world.host(host).set_presence(step);
      world.run_for(kPeriod);
      EXPECT_TRUE(world.run_until(are_empty, 3s));
    }
    for (const std::uint64_t host : pair) world.host(host).stop();
  });
  EXPECT_LE(gap, 3);
}

}  // namespace
}  // namespace vplc::sim::stock
