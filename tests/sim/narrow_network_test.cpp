// Each host's cable passes three times the packets that the calm plant needs. Every fault must end
// in calm all the same.
#include <gtest/gtest-spi.h>

#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr std::uint64_t kSeeds = 2;
constexpr std::uint64_t kTimesCalm = 3;
constexpr Duration kQueue = 30ms;
constexpr Duration kTimeToCalm = 5s;

class Narrow : public Scenario {
 public:
  Narrow(std::uint32_t hosts, std::uint32_t standbys, std::uint64_t seed,
         std::uint64_t times = kTimesCalm, bool large = false)
      : Scenario(shape_with(hosts, standbys, large),
                 in_rounds(small_plant(shape_with(hosts, standbys, large), seed))) {
    world.run_for(3s);
    calm = packets_in_a_second();
    for (std::uint32_t i = 0; i < hosts; ++i)
      world.network().limit_packets(host(i).node(), calm * times, kQueue);
    world.run_for(1s);
    EXPECT_EQ(trips(), 0U);
    world.excuse_deadlines();
  }

  /// The mean of what the hosts offer.
  std::uint64_t packets_in_a_second() {
    const std::uint64_t before = packets();
    world.run_for(1s);
    return (packets() - before) / shape.hosts;
  }

  std::uint64_t trips() {
    std::uint64_t sum = 0;
    for (std::uint32_t i = 0; i < shape.controllers; ++i) sum += world.machine(i).trips();
    return sum;
  }

  void expect_calm_soon() {
    world.run_for(kTimeToCalm);
    const std::uint64_t before = trips();
    world.run_for(10s);
    EXPECT_EQ(trips(), before);
    EXPECT_TRUE(world.all_complete());
    EXPECT_LT(packets_in_a_second(), calm * 2);
  }

  std::uint64_t calm = 0;

 private:
  static Shape shape_with(std::uint32_t hosts, std::uint32_t standbys, bool large) {
    return {.hosts = hosts,
            .controllers = 10 * hosts,
            .standbys = standbys,
            .couplers = 1,
            .period = 100ms,
            .latency = 100us,
            .clients = 0,
            .large = large};
  }

  /// As the placement has it, each host runs its scans in one round.
  static Setup in_rounds(Setup setup) {
    for (plant::Controller& controller : setup.plant.controllers)
      controller.phase = controller.period * controller.seats[0] / setup.plant.hosts.size();
    return setup;
  }

  std::uint64_t packets() {
    std::uint64_t sum = 0;
    for (std::uint32_t i = 0; i < shape.hosts; ++i) sum += host(i).node().traffic.sent;
    return sum;
  }
};

void for_each_plant(const std::function<void(Narrow&)>& test, std::uint32_t standbys = 2,
                    std::uint64_t times = kTimesCalm, bool large = false) {
  for (const std::uint32_t hosts : {3, 6}) {
    for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(testing::Message() << hosts << " hosts, seed " << seed);
      Narrow plant(hosts, standbys, seed, times, large);
      test(plant);
    }
  }
}

TEST(NarrowNetwork, AnOutageEndsInCalm) {
  for_each_plant([](Narrow& plant) {
    plant.world.cut([](const Packet&) { return true; }, 2s);
    plant.world.run_for(2s);
    plant.expect_calm_soon();
  });
}

TEST(NarrowNetwork, ADeathAndTheHostsReturnTripNothing) {
  const auto test = [](Narrow& plant) {
    plant.host(0).crash();
    plant.expect_calm_soon();
    plant.host(0).start();
    plant.expect_calm_soon();
    EXPECT_EQ(plant.trips(), 0U);
  };
  for (const std::uint32_t standbys : {1, 2}) for_each_plant(test, standbys);
}

TEST(NarrowNetwork, ADeathWithOneStandbyEndsInCalm) {
  const auto test = [](Narrow& plant) {
    plant.host(0).crash();
    plant.expect_calm_soon();
  };
  for (const bool large : {false, true}) for_each_plant(test, 1, kTimesCalm, large);
}

// full-network-keeps-a-large-plant-down.md
TEST(KnownBugNarrowNetwork, ADeathTripsNothingWithLargeControllersAndOneStandby) {
  Narrow plant(3, 1, 1, kTimesCalm, true);
  plant.host(0).crash();
  plant.world.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plant.trips(), 0U), "trips");
}

// drain-floods-a-narrow-network.md
TEST(KnownBugNarrowNetwork, ADrainOfLargeControllersTripsNothing) {
  Narrow plant(6, 1, 1, 4, true);
  plant.host(0).set_presence(replica::Presence::draining);
  plant.world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plant.trips(), 0U), "trips");
}

// full-network-keeps-a-large-plant-down.md
TEST(KnownBugNarrowNetwork, ADeathTripsNothingAtTwiceTheCalmPackets) {
  Narrow plant(6, 2, 1, 2);
  plant.host(0).crash();
  plant.world.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plant.trips(), 0U), "trips");
}

// repairs-are-slow-on-a-wide-network.md
TEST(KnownBugWideNetwork, SlowControllersHaveAllTheirStandbysSoonAfterADeath) {
  Scenario plant(Shape{.hosts = 4,
                       .controllers = 24,
                       .standbys = 2,
                       .couplers = 1,
                       .period = 100ms,
                       .clients = 0,
                       .large = true});
  const auto is_whole = [&] { return plant.world.all_complete(); };
  ASSERT_TRUE(plant.world.run_until(is_whole, 30s));
  plant.host(0).crash();
  plant.world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_whole()), "is_whole");
  EXPECT_TRUE(plant.world.run_until(is_whole, 30s));
}

Shape crowd_with_one_standby(bool large) {
  return {.hosts = 5,
          .controllers = 80,
          .standbys = 1,
          .couplers = 1,
          .period = 100ms,
          .clients = 0,
          .large = large};
}

/// How long it takes until each controller has been protected again after a death.
Duration time_to_protect_each(Scenario& plant) {
  plant.host(0).crash();
  plant.world.run_for(200ms);
  std::set<std::uint32_t> unprotected;
  for (std::uint32_t i = 0; i < plant.shape.controllers; ++i) unprotected.insert(i);
  Duration time = 200ms;
  for (; !unprotected.empty() && time < 30s; time += 20ms) {
    plant.world.run_for(20ms);
    std::erase_if(unprotected, [&](std::uint32_t each) { return plant.world.healthy(each); });
  }
  return time;
}

TEST(WideNetwork, AFirstStandbyComesInUnderTwoSeconds) {
  Scenario plant(crowd_with_one_standby(true));
  ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 60s));
  plant.world.run_for(4s);
  EXPECT_LT(to_ms(time_to_protect_each(plant)), 1600);
}

TEST(WideNetwork, ALossyHostKeepsNobodyFromAFirstStandby) {
  Scenario plant(crowd_with_one_standby(false));
  plant.world.excuse_deadlines();
  plant.world.network().impair({.affects = plant.world.around(bit(1)), .loss = 0.3});
  plant.world.run_for(8s);
  EXPECT_LT(to_ms(time_to_protect_each(plant)), 5000);
  plant.world.network().mend();
}

TEST(NarrowNetwork, ACutOfOneHostEndsInCalm) {
  for_each_plant([](Narrow& plant) {
    plant.world.cut(plant.world.around(bit(0)), 2s);
    plant.world.run_for(2s);
    plant.expect_calm_soon();
  });
}

TEST(NarrowNetwork, AStartEndsInCalm) {
  for_each_plant([](Narrow& plant) {
    ASSERT_TRUE(plant.world.stop_cleanly());
    plant.world.run_for(1s);
    plant.world.start_hosts();
    plant.expect_calm_soon();
  });
}

TEST(NarrowNetwork, OneLossyCableBurdensNoSoundHost) {
  for_each_plant([](Narrow& plant) {
    plant.world.network().impair({.affects = plant.world.around(bit(0)), .loss = 0.15});
    plant.world.run_for(kTimeToCalm);
    const std::uint64_t before = plant.host(1).node().traffic.sent;
    plant.world.run_for(10s);
    EXPECT_LT(plant.host(1).node().traffic.sent - before, 10 * plant.calm * 2);
    plant.world.network().mend();
  });
}

}  // namespace
}  // namespace vplc::sim
