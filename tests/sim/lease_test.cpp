// One writer at a time, and no long pause, whatever happens to a host.
#include <gtest/gtest-spi.h>

#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

double worst_gap(const std::function<void(Line&)>& fault, Duration exchange_time = 200us) {
  double worst = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Line line(seed);
    line.device(kValve).exchange_time = exchange_time;
    fault(line);
    line.world.run_for(3s);
    worst = std::max(worst, line.longest_gap());
    EXPECT_EQ(line.motor_starts(), 1) << "seed " << seed;
  }
  testing::Test::RecordProperty("gap", std::to_string(worst));
  return worst;
}

std::uint32_t any_host(Line& line) {
  return line.world.random().below(kHosts);
}

TEST(Lease, AnyHostMayDieAndComeBack) {
  const auto fault = [](Line& line) {
    Host& host = line.world.host(any_host(line));
    host.crash();
    line.world.run_for(between(line.world.random(), 100ms, 1s));
    host.start();
  };
  EXPECT_LE(worst_gap(fault, kPeriod * 2 / 3), 3);
  EXPECT_LE(worst_gap(fault), 2);
}

TEST(Lease, AnyHostMayFreezeAndWake) {
  const auto fault = [](Line& line) {
    line.world.host(any_host(line)).freeze(between(line.world.random(), 1ms, 6 * kPeriod));
  };
  EXPECT_LE(worst_gap(fault), 3);
}

TEST(Lease, AnyHostMayBeCutFromTheOthers) {
  const auto fault = [](Line& line) {
    line.world.cut(line.world.around(bit(any_host(line))), between(line.world.random(), 1ms, 1s));
  };
  EXPECT_LE(worst_gap(fault), 3);
}

TEST(Lease, AnyHostMayBeCutFromTheDevices) {
  EXPECT_LE(worst_gap([](Line& line) { line.device(kValve).cut_from = 1; }, kPeriod * 2 / 3), 3);
  EXPECT_LE(worst_gap([](Line& line) { line.cut_from_devices(bit(any_host(line))); }), 2);
}

TEST(Lease, AnyHostMayBeDrainedAndSwitchedOff) {
  const auto fault = [](Line& line) {
    Host& host = line.world.host(any_host(line));
    host.set_presence(replica::Presence::draining);
    for (const Duration end = line.world.now() + 3s; !host.vacated(); line.world.run_for(100us))
      ASSERT_LT(line.world.now(), end);
    host.stop();
  };
  EXPECT_LE(worst_gap(fault), 1.5);
  EXPECT_LE(worst_gap(fault, kPeriod * 2 / 3), 2);
}

/// A Line's end checks the order.
TEST(Lease, AWriteThatIsHeldInADrainTakesNoOutputBack) {
  Line usual;
  const Duration start = usual.world.now();
  usual.world.host(0).set_presence(replica::Presence::draining);
  while (usual.device(kValve).log.back().host == 0) usual.world.run_for(kPeriod / 10);
  for (int scans = 1; scans <= 3; ++scans) {
    Line line;
    line.world.host(0).set_presence(replica::Presence::draining);
    line.world.run_for(std::max(usual.world.now() - start - scans * kPeriod, Duration()));
    line.device(kValve).hold_up = kPeriod * 5 / 2;
    line.world.run_for(500ms);
    EXPECT_NE(line.primary(), 0);
    EXPECT_EQ(line.motor_starts(), 1);
  }
}

/// In how many of 100 histories a device goes safe or pauses as long, while that host loses a share
/// of what is sent to it.
int stops_at_loss(std::uint32_t host, double loss, Duration length = 300ms) {
  int stops = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Line line(seed);
    const auto affects = [to = line.world.to(host)](const Packet& packet) {
      return to(packet) && packet.from != packet.to;
    };
    line.world.network().impair({.affects = affects, .loss = loss});
    for (const std::size_t number : {kMotor, kValve}) {
      line.device(number).lossy_from = bit(host);
      line.device(number).loss = loss;
      line.device(number).dice = Random(line.world.random().next());
    }
    line.world.run_for(length);
    stops += line.longest_gap() > 7 ? 1 : 0;
  }
  return stops;
}

/// journal/lossy-host.md has the rates without each rule.
TEST(Lease, AHostThatLosesManyPacketsSeldomStopsTheLine) {
  EXPECT_LE(stops_at_loss(0, 0.3, 3s), 3);
  EXPECT_LE(stops_at_loss(0, 0.5), 5);
  EXPECT_LE(stops_at_loss(0, 0.8), 10);
  EXPECT_EQ(stops_at_loss(2, 0.5), 0);
}

// lossy-host-stops-devices.md
TEST(KnownBugLease, NoHostThatLosesPacketsStopsTheLine) {
  const int stops = stops_at_loss(0, 0.95);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stops, 0), "stops");
}

// stall-adds-to-a-devices-pause.md
TEST(KnownBugLease, AStallInADrainAddsNoPause) {
  const double gap = worst_gap([](Line& line) {
    line.world.host(0).set_presence(replica::Presence::draining);
    line.world.host(0).freeze(kPeriod * 6 / 10);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(gap, 1.5), "gap");
}

TEST(Lease, AHostThatLosesFewPacketsSeldomStopsTheLine) {
  EXPECT_EQ(stops_at_loss(0, 0.01, 3s), 0);
  EXPECT_LE(stops_at_loss(0, 0.05, 3s), 2);
}

TEST(Lease, ALossyCableAtTheDevicesLeavesTheControllerWhereItIs) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Line line(seed);
    for (const std::size_t number : {kMotor, kValve}) {
      line.device(number).lossy_from = kAllHosts;
      line.device(number).loss = 0.02;
      line.device(number).dice = Random(2 * seed + number);
    }
    // The hosts find out that all of them lose packets.
    line.world.run_for(20s);
    EXPECT_LE(moves_during(line, 60s), 1) << "seed " << seed;
  }
}

TEST(Lease, ThousandsOfLossesAtTheDevicesSeldomMoveTheController) {
  int moves = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Line line(seed, kPeriod * 3 / 2, [](plant::Controller& controller) {
      for (auto& coupler : controller.io.couplers) coupler.watchdog = 50 * kPeriod;
    });
    for (const std::size_t number : {kMotor, kValve}) {
      line.device(number).lossy_from = kAllHosts;
      line.device(number).loss = 0.06;
      line.device(number).dice = Random(2 * seed + number);
    }
    line.world.run_for(20s);
    moves += moves_during(line, 240s);
  }
  // Away and back once, in 16 minutes.
  EXPECT_LE(moves, 2);
}

TEST(Lease, ADeviceThatIsSwitchedOnCostsNoProtection) {
  Line line;
  const auto is_degraded = [&] {
    return line.world.status(0).state != replica::RunState::protected_;
  };
  // Some of these come just after a routine test has missed it.
  for (int turn = 0; turn < 100; ++turn) {
    line.device(kValve).cut_from = kAllHosts;
    line.world.run_for(between(line.world.random(), 3s, 5s));
    line.device(kValve).cut_from = 0;
    ASSERT_FALSE(line.world.run_until(is_degraded, 3s)) << "turn " << turn;
  }
}

TEST(Lease, ADrainAfterALateAnswerCostsNoProtection) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Line line(seed);
    line.device(kValve).cut_from = kAllHosts;
    line.world.run_for(3s);
    line.device(kMotor).hold_up = kPeriod;
    line.world.run_for(10 * kPeriod);
    line.world.host(0).set_presence(replica::Presence::draining);
    const auto blames_a_seat = [&] { return line.world.status(0).cut_off != 0; };
    EXPECT_FALSE(line.world.run_until(blames_a_seat, 1s)) << "seed " << seed;
    EXPECT_NE(line.primary(), 0) << "seed " << seed;
  }
}

TEST(Lease, AStandbyThatCannotReachTheDevicesIsReplaced) {
  Line line;
  line.cut_from_devices(bit(1));
  line.world.run_for(4s);
  EXPECT_EQ(line.world.standby(0), 2);
  line.world.host(0).crash();
  line.world.run_for(4s);
  EXPECT_LE(line.longest_gap(), 3);
  EXPECT_EQ(line.world.status(0).state,
            kHasTwoStandbys ? replica::RunState::protected_ : replica::RunState::degraded);
}

TEST(Lease, ADeadDeviceMovesNothingAndStopsNoOther) {
  Line line;
  const wire::Epoch epoch = line.world.status(0).epoch;
  line.device(kValve).cut_from = kAllHosts;
  line.world.run_for(5s);
  EXPECT_EQ(line.world.status(0).valid_couplers, only(kMotor));
  EXPECT_EQ(line.world.status(0).epoch, epoch);
  EXPECT_EQ(line.world.status(0).state, replica::RunState::protected_);
  line.device(kValve).cut_from = 0;
  EXPECT_TRUE(line.settles());
  EXPECT_TRUE(line.is_on(kMotor));
  EXPECT_EQ(line.motor_starts(), 1);
}

TEST(Lease, ALockOutlivesADeathAtAnyMomentAfterItsCause) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Line line(seed);
    line.device(kMotor).refusals = 1;
    line.world.run_for(between(line.world.random(), {}, 4 * kPeriod));
    line.world.host(0).crash();
    line.world.run_for(1s);
    EXPECT_EQ(line.motor_starts(), 1) << "seed " << seed;
    EXPECT_TRUE(line.is_on(kValve));
  }
}

TEST(Lease, AResetReleasesNoLaterLockAndNoSilentDevice) {
  Line line;
  const auto trip = [&] {
    line.device(kMotor).refusals = 1;
    line.world.run_for(200ms);
    EXPECT_FALSE(line.is_on(kMotor));
    EXPECT_EQ(line.world.status(0).activity.locked_couplers, only(kMotor));
  };
  trip();
  const wire::ScanId first = line.newest_scan();
  line.world.host(0).crash();
  line.world.run_for(200ms);
  EXPECT_TRUE(line.reset(first));
  trip();
  EXPECT_FALSE(line.reset(first));
  line.device(kMotor).cut_from = kAllHosts;
  line.world.run_for(200ms);
  EXPECT_FALSE(line.reset(line.newest_scan()));
  line.device(kMotor).cut_from = 0;
  line.world.run_for(2s);
  EXPECT_FALSE(line.is_on(kMotor));
  EXPECT_TRUE(line.reset(line.newest_scan()));
}

TEST(Lease, PulsesThatATakeoverMayHaveLostAreTold) {
  Line line;
  EXPECT_EQ(line.world.status(0).activity.lossy_latches, 0);
  line.world.host(0).crash();
  line.world.run_for(200ms);
  EXPECT_EQ(line.world.status(0).activity.lossy_latches, only(kMotor));
}

TEST(Lease, QueuedEdgesOutliveATakeover) {
  constexpr int kBottles = 20;
  Line line(1, kPeriod / 10);
  for (int edge = 0; edge < 2 * kBottles; ++edge) {
    line.device(kMotor).inputs = {static_cast<std::uint8_t>(1 - edge % 2)};
    line.world.run_for(kPeriod / 4);
  }
  line.world.run_for(2 * kPeriod);
  EXPECT_LT(number_at(line.device(kValve).log.back(), 4), kBottles / 2);
  line.world.host(0).crash();
  line.world.run_for(1s);
  EXPECT_EQ(number_at(line.device(kValve).log.back(), 4), kBottles);
}

TEST(Lease, ACleanStopLeavesTheDevicesSafe) {
  Line line;
  EXPECT_TRUE(line.world.stop_cleanly());
  for (const std::size_t number : {kMotor, kValve})
    EXPECT_EQ(number_at(line.device(number).log.back()), 0);
}

TEST(Lease, APrimaryWithOnlyItsOwnWitnessWritesNothing) {
  Line line;
  for (std::uint32_t host = kTieBreaker; host > 1; --host) {
    line.world.host(host).crash();
    line.world.run_for(1s);
  }
  ASSERT_EQ(line.world.status(0).witnesses, 1);
  line.world.cut(line.world.around(bit(0)), 1min);
  line.world.host(2).start();
  line.world.run_for(7s);
  EXPECT_EQ(line.primary(), 0);
  EXPECT_FALSE(line.is_on(kValve));
}

/// Several faults at once may stop the line. They must not disorder it, or restart the motor.
TEST(Lease, NoStormMakesTwoWritersOrLosesALock) {
  const char* const wanted = std::getenv("VPLC_LEASE_STORMS");  // NOLINT(concurrency-mt-unsafe)
  for (std::uint64_t seed = wanted != nullptr ? std::stoul(wanted) : 300; seed > 0; --seed) {
    Line line(seed, seed % 2 == 0 ? kPeriod / 20 : kPeriod);
    World& world = line.world;
    Random& random = world.random();
    for (int count = 0; count < 12; ++count) {
      const std::uint32_t index = any_host(line);
      const std::uint32_t other = (index + 1 + random.below(kHosts - 1)) % kHosts;
      Host& host = world.host(index);
      const Duration length = between(random, {}, kPeriod * (random.chance(0.8) ? 3 : 12));
      const std::array<std::function<void()>, 10> faults{
          [&] { host.freeze(length); },
          [&] { host.freeze_after(random.below(8), length); },
          [&] { host.freeze_after(random.below(8), length), world.host(other).freeze(length); },
          [&] { world.cut(world.from_to(index, other), length); },
          [&] { world.cut(world.around(bit(index)), length); },
          [&] { host.set_drift(random.fraction() * 0.08 - 0.04); },
          [&] { line.cut_from_devices(random.chance(0.5) ? bit(index) : 0); },
          [&] {
            host.set_presence(host.draining() ? replica::Presence::serving
                                              : replica::Presence::draining);
          },
          [&] { host.crash(), world.run_for(length), host.start(); },
          [&] { line.device(kMotor).refusals = random.chance(0.2) ? 1 : 0; }};
      faults[random.below(faults.size())]();
      world.run_for(between(random, {}, kPeriod * (random.chance(0.5) ? 2 : 30)));
    }
    world.run_for(1s);
    EXPECT_EQ(line.motor_starts(), 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace vplc::sim::stock
