// The tests of the paths to a controller's many adapters.
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

constexpr std::uint32_t kAdapters = 16;
constexpr std::uint32_t kMovingAddress = 0x0A00'00C8;

Line line_of_adapters(std::uint64_t seed = 1, std::uint32_t originator = 0,
                      bool may_be_off = false) {
  return Line(seed, kPeriod, [=](plant::Controller& controller) {
    IoMap& io = controller.io;
    for (std::uint32_t number = 2; number < kAdapters; ++number) {
      io.couplers.push_back({.inputs = {2 + number, 1}, .watchdog = 6 * kPeriod});
      io.couplers.back().hold_inputs = may_be_off;
      io.devices.push_back({.coupler = number, .poll = kPeriod});
    }
    for (DeviceMap& device : io.devices) device.enip.emplace().originator = originator;
  });
}

/// The standby's connections to all adapters. A lossy cable draws a number for each.
int connections_during(Line& line, const std::function<void()>& time) {
  for (std::size_t number = 0; number < kAdapters; ++number) {
    line.device(number).lossy_from = bit(1);
    line.device(number).dice = Random(1);
  }
  time();
  int count = 0;
  for (std::size_t number = 0; number < kAdapters; ++number) {
    const std::uint64_t next = line.device(number).dice.next();
    for (Random dice(1); dice.next() != next;) ++count;
  }
  return count;
}

TEST(AdapterPaths, RoutineTestsShareTheAdapters) {
  Line line = line_of_adapters();
  line.world.run_for(5s);
  EXPECT_EQ(connections_during(line, [&] { line.world.run_for(8s); }), kAdapters);
}

TEST(AdapterPaths, AdaptersThatAreOftenLateBringNoStorm) {
  Line line = line_of_adapters();
  line.world.run_for(5s);
  const auto stall_often = [&] {
    for (int turn = 0; turn < 200; ++turn) {
      for (std::size_t number = 0; number < kAdapters; ++number)
        line.device(number).exchange_time = turn % 2 == 0 ? kPeriod * 2 / 3 : 200us;
      line.world.run_for(4 * kPeriod);
    }
  };
  EXPECT_LE(connections_during(line, stall_often), 4 * kAdapters);
  EXPECT_EQ(line.primary(), 0);
}

TEST(AdapterPaths, APrimaryThatIsCutFromAnyOfThemHandsOver) {
  for (std::uint32_t seed = 1; seed <= kAdapters; ++seed) {
    Line line = line_of_adapters(seed);
    line.world.run_for(5s);
    for (std::size_t number = seed - 1; number < (seed % 2 == 0 ? seed : kAdapters); ++number)
      line.device(number).cut_from = bit(0);
    line.world.run_for(200ms);
    EXPECT_EQ(line.primary(), 1) << "seed " << seed;
    EXPECT_LE(line.longest_gap(), 3) << "seed " << seed;
  }
}

TEST(AdapterPaths, ThoseThatAreSwitchedOffHideNoCutFromThePrimary) {
  for (std::uint32_t seed = 1; seed <= 6; ++seed) {
    Line line = line_of_adapters(seed, 0, true);
    for (std::size_t number = 2; number < kAdapters; ++number)
      line.device(number).cut_from = kAllHosts;
    line.world.run_for(5s);
    line.cut_from_devices(bit(0));
    line.world.run_for(200ms);
    EXPECT_EQ(line.primary(), 1) << "seed " << seed;
    EXPECT_LE(line.longest_gap(), 3) << "seed " << seed;
  }
}

TEST(AdapterPaths, APrimaryThatAloneHearsNoInputsHandsOverBeforeAnyTrips) {
  for (std::uint32_t seed = 1; seed <= kAdapters; ++seed) {
    Line line = line_of_adapters(seed, kMovingAddress);
    line.world.run_for(between(line.world.random(), 2s, 5s));
    for (std::size_t number = 0; number < (seed % 2 == 0 ? 1 : kAdapters); ++number)
      line.device(number).unheard_by = bit(0);
    line.world.run_for(200ms);
    EXPECT_EQ(line.primary(), 1) << "seed " << seed;
    EXPECT_LE(line.longest_gap(), 2) << "seed " << seed;
  }
}

TEST(AdapterPaths, APrimaryWhoseThreadForThemStallsHandsOverBeforeAnyTrips) {
  for (std::uint32_t seed = 1; seed <= kAdapters; ++seed) {
    Line line = line_of_adapters(seed, kMovingAddress);
    line.device(0).stalled_at = bit(0);
    line.world.run_for(5s);
    EXPECT_EQ(line.primary(), 1) << "seed " << seed;
    line.device(0).stalled_at = 0;
    EXPECT_TRUE(line.settles());
    EXPECT_LE(line.longest_gap(), 5) << "seed " << seed;
  }
}

TEST(AdapterPaths, ItTriesAgainEverMoreRarelyWithNoTripAndStaysOnceItHears) {
  Line line = line_of_adapters(1, kMovingAddress);
  line.device(kMotor).unheard_by = bit(0);
  // It leaves, and is back for a moment after 8 s and after 32 more.
  EXPECT_EQ(moves_during(line, 60s), 5);
  line.device(kMotor).unheard_by = 0;
  EXPECT_EQ(moves_during(line, 140s), 1);
  EXPECT_EQ(line.primary(), 0);
  EXPECT_LE(line.longest_gap(), 2);
}

TEST(AdapterPaths, AHostWhoseAdapterFallsSilentSoonAfterItsReturnIsNotTriedAgain) {
  Line line = line_of_adapters(1, kMovingAddress);
  const auto moves_to = [&](std::uint32_t host) {
    return line.world.run_until([&] { return line.world.primary(0) == host; }, 20s);
  };
  for (int term = 0; term < 2; ++term) {
    ASSERT_TRUE(moves_to(0));
    // As one that gets no outputs from this host, and times out.
    line.world.run_for(6 * kPeriod);
    line.device(kMotor).unheard_by = bit(0);
    ASSERT_TRUE(moves_to(1));
    line.world.run_for(1s);
    line.device(kMotor).unheard_by = 0;
  }
  EXPECT_EQ(moves_during(line, 45s), 0);

  // It still gets the controller from hosts that leave, and keeps it if all is well then.
  for (const std::uint32_t host : {1, 2})
    line.world.host(host).set_presence(replica::Presence::draining);
  EXPECT_TRUE(moves_to(0));
  for (const std::uint32_t host : {1, 2})
    line.world.host(host).set_presence(replica::Presence::serving);
  EXPECT_EQ(moves_during(line, 10s), 0);
}

TEST(AdapterPaths, AHostThatHeardItForLongAfterAnEarlySilenceIsTriedAgain) {
  Line line = line_of_adapters(1, kMovingAddress);
  const auto moves_to = [&](std::uint32_t host) {
    return line.world.run_until([&] { return line.world.primary(0) == host; }, 20s);
  };
  const auto leaves_and_returns = [&] {
    line.device(kMotor).unheard_by = bit(0);
    ASSERT_TRUE(moves_to(1));
    line.world.run_for(1s);
    line.device(kMotor).unheard_by = 0;
    ASSERT_TRUE(moves_to(0));
  };
  ASSERT_TRUE(moves_to(0));
  line.world.run_for(6 * kPeriod);
  ASSERT_NO_FATAL_FAILURE(leaves_and_returns());

  // The adapter is silent for a moment, while no other host reaches it.
  line.device(kMotor).cut_from = bit(1) | bit(2);
  line.world.run_for(6 * kPeriod);
  line.device(kMotor).unheard_by = bit(0);
  line.world.run_for(3 * kPeriod);
  line.device(kMotor).unheard_by = 0;
  line.world.run_for(2s);
  line.device(kMotor).cut_from = 0;
  ASSERT_EQ(line.world.primary(0), 0U);
  ASSERT_EQ(moves_during(line, 20s), 0);
  leaves_and_returns();
}

TEST(AdapterPaths, ASuccessorThatGoesDeafHandsBackBeforeAnyTrips) {
  for (std::uint32_t seed = 1; seed <= 8; ++seed) {
    Line line = line_of_adapters(seed, kMovingAddress);
    line.device(kMotor).unheard_by = bit(0);
    line.world.run_for(between(line.world.random(), 2s, 4s));
    ASSERT_EQ(line.primary(), 1) << "seed " << seed;
    line.device(kMotor).unheard_by = bit(1);
    line.world.run_for(1s);
    EXPECT_LE(line.longest_gap(), 2) << "seed " << seed;
  }
}

TEST(AdapterPaths, WithTwoDeafHostsTheThirdGetsTheController) {
  Line line = line_of_adapters(1, kMovingAddress);
  line.device(kValve).unheard_by = bit(0) | bit(1);
  line.world.run_for(5s);
  EXPECT_TRUE(line.is_on(kValve));
  EXPECT_EQ(line.primary(), 2);
}

TEST(AdapterPaths, ADrainEndsSoonAfterAnAdapterHasPausedForAllHosts) {
  Line line = line_of_adapters(1, kMovingAddress, true);
  for (int pauses = 0; pauses < 12; ++pauses) {
    line.device(kAdapters - 1).unheard_by = kAllHosts;
    line.world.run_for(300ms);
    line.device(kAdapters - 1).unheard_by = 0;
    line.world.run_for(1s);
  }
  // A cut makes each of the others a suspect.
  const std::uint32_t drained = line.primary();
  line.cut_from_devices(kAllHosts & ~bit(drained));
  line.world.run_for(10s);
  line.cut_from_devices(0);
  line.world.host(drained).set_presence(replica::Presence::draining);
  EXPECT_TRUE(line.world.run_until(
      [&] { return line.world.primary(0).value_or(drained) != drained; }, 10s));
}

TEST(AdapterPaths, ThreadsThatStallInTurnTripNothing) {
  for (std::uint32_t seed = 1; seed <= 8; ++seed) {
    Line line = line_of_adapters(seed, kMovingAddress);
    for (int stalls = 0; stalls < 3; ++stalls) {
      line.device(0).stalled_at = bit(line.primary());
      line.world.run_for(15 * kPeriod);
      line.device(0).stalled_at = 0;
      line.world.run_for(10 * kPeriod);
    }
    EXPECT_LE(line.longest_gap(), 5) << "seed " << seed;
  }
}

TEST(AdapterPaths, AThreadThatIsAlwaysLateKeepsItsController) {
  Line line = line_of_adapters(1, kMovingAddress);
  line.device(0).orders_late_by = kPeriod * 21 / 20;
  EXPECT_EQ(moves_during(line, 5s), 0);
}

TEST(AdapterPaths, AnAdapterThatNoHostHearsMovesTheControllerRarely) {
  Line line = line_of_adapters(1, kMovingAddress, true);
  line.device(kAdapters - 1).unheard_by = kAllHosts;
  EXPECT_LE(moves_during(line, 60s), kHasTwoStandbys ? 7 : 6);
  EXPECT_EQ(line.world.status(0).state, replica::RunState::protected_);
  EXPECT_LE(line.longest_gap(), 2);
}

TEST(AdapterPaths, NoControllerLeavesADeafHostIfThatWouldTripItsOtherAdapters) {
  Line line = line_of_adapters();
  line.device(kAdapters - 1).unheard_by = bit(0);
  EXPECT_EQ(moves_during(line, 5s), 0);
}

TEST(AdapterPaths, AStandbyThatMissesOneIsReplacedForAsLongAsItDoes) {
  Line line = line_of_adapters();
  line.world.run_for(5s);
  line.device(kAdapters - 1).cut_from = bit(1);
  ASSERT_TRUE(line.world.run_until([&] { return line.world.standby(0) == 2; }, 10s));
  EXPECT_FALSE(line.world.run_until([&] { return line.world.standby(0) == 1; }, 20s));
}

}  // namespace
}  // namespace vplc::sim::stock
