// A copy that cannot reach the couplers could not take over, so it is no protection.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

void cut_from_field(Scenario& plant, std::uint32_t host, Duration length = 1h) {
  plant.world.cut(plant.world.between_host_and_field(host), length);
  plant.world.run_for(2s);
}

TEST(Reach, AStandbyWithoutItIsNotCountedUntilItIsBack) {
  Scenario plant({.hosts = 2, .period = 10ms});
  cut_from_field(plant, 1, 3s);
  EXPECT_EQ(plant.world.status(0).state, RunState::degraded);
  EXPECT_EQ(plant.world.status(0).cut_off, bit(1));
  plant.world.run_for(1300ms);
  EXPECT_EQ(plant.world.status(0).state, RunState::protected_);
  EXPECT_EQ(plant.world.status(0).cut_off, 0U);
}

TEST(Reach, AStandbyWithoutItIsReplacedForAsLongAsItLacksIt) {
  Scenario plant({.period = 10ms});
  cut_from_field(plant, 1, 12s);
  EXPECT_FALSE(plant.world.run_until([&] { return plant.world.status(0).members != bit(2); }, 9s));
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 5s));
}

TEST(Reach, AHostThatLosesHalfItsPacketsToTheCouplersGetsNoControllerBackUntilThatEnds) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Scenario plant({.couplers = 1, .period = 100ms, .clients = 0}, seed);
    World& world = plant.world;
    world.excuse_deadlines();
    const auto is_lost = [path = world.between_host_and_field(0), &world](const Packet& packet) {
      return path(packet) && world.random().chance(0.5);
    };
    world.cut(is_lost, 40s);
    ASSERT_TRUE(world.run_until([&] { return world.primary(0).value_or(0) != 0; }, 9s)) << seed;
    EXPECT_FALSE(world.run_until([&] { return world.primary(0) == 0U; }, 30s)) << seed;
    EXPECT_TRUE(world.run_until([&] { return world.all_at_home(); }, 30s)) << seed;
  }
}

TEST(Reach, AStandbyWithoutItLeavesTheOutputsFlagged) {
  Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
  cut_from_field(plant, 1);
  EXPECT_GT(plant.world.auditor().flagged_outputs(), 100U);
}

TEST(Reach, ALineThatMustHaveAStandbyWaitsWhileThatLacksIt) {
  Scenario plant({.hosts = 2, .period = 10ms, .clients = 0, .stop_on_standby_loss = true});
  plant.world.excuse_deadlines();
  cut_from_field(plant, 1, 12s);
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.status(0).halts.standby);
  plant.host(1).crash();
  plant.world.run_for(1s);
  plant.host(1).start();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.healthy(0); }, 5s));
}

TEST(Reach, ALineThatMustHaveAStandbyRunsOnIfAnotherHostHasIt) {
  for (const Duration period : {2ms, 10ms, 100ms, 500ms}) {
    Scenario plant({.period = period, .clients = 0, .stop_on_standby_loss = true});
    plant.world.cut(plant.world.between_host_and_field(1), 1h);
    const auto waits = [&] { return plant.world.status(0).halts.standby; };
    EXPECT_FALSE(plant.world.run_until(waits, 7s + 30 * period)) << to_ms(period);
    EXPECT_EQ(plant.world.standby(0), 2U);
  }
}

/// Cuts host 1 from the segments of the couplers from `first` on.
void cut_from_couplers(Scenario& plant, std::uint32_t first, Duration length) {
  plant.world.cut(
      [first, path = plant.world.between_host_and_field(1)](const Packet& packet) {
        const Address to = packet.datagram.destination;
        return path(packet) && to.ip == 0x0a010000 && to.port >= 5000 + first;
      },
      length);
}

TEST(Reach, AStandbyWithItToAMinorityIsReplacedForAsLongAsThatLasts) {
  for (const std::uint32_t couplers : {2, 3, 20}) {
    Scenario plant({.couplers = couplers, .period = 10ms, .clients = 0});
    cut_from_couplers(plant, couplers / 2, 25s);
    const auto is_replaced = [&] { return plant.world.status(0).members == bit(2); };
    EXPECT_TRUE(plant.world.run_until(is_replaced, 9s)) << couplers;
    EXPECT_FALSE(plant.world.run_until([&] { return !is_replaced(); }, 15s)) << couplers;
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 20s)) << couplers;
  }
}

TEST(Reach, AStandbyWithItToAMajorityStays) {
  Scenario plant({.period = 10ms, .clients = 0});
  cut_from_couplers(plant, 2, 1h);
  EXPECT_FALSE(plant.world.run_until([&] { return plant.world.status(0).cut_off != 0; }, 5s));
}

TEST(Reach, ADrainGoesPastAHostWithoutIt) {
  for (const std::uint32_t standbys : {1, 2}) {
    Scenario plant({.standbys = standbys, .period = 10ms});
    plant.world.cut(plant.world.between_host_and_field(1), 1h);
    plant.host(0).set_presence(replica::Presence::draining);
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.primary(0) == 2U; }, 3s));
  }
}

TEST(Reach, ADrainKeepsTheOnlyStandbyThatHasIt) {
  Scenario plant({.standbys = 2, .period = 10ms});
  cut_from_field(plant, 2);
  plant.host(1).set_presence(replica::Presence::draining);
  EXPECT_FALSE(plant.world.run_until([&] { return plant.host(1).vacated(); }, 10s));
  plant.host(0).crash();
  plant.run_periods(10);
  EXPECT_TRUE(plant.machine().driven());
}

void drain_in_turn_with_couplers_off(std::uint64_t seed) {
  for (const std::uint32_t standbys : {1, 2}) {
    for (const std::uint32_t hosts : {3, 4}) {
      Scenario plant({.hosts = hosts, .standbys = standbys, .period = 10ms, .clients = 0}, seed);
      plant.world.excuse_deadlines();
      for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, false);
      for (std::uint32_t host = 0; host < hosts; ++host) {
        plant.world.run_for(2s);
        plant.host(host).set_presence(replica::Presence::draining);
        ASSERT_TRUE(plant.world.run_until([&] { return plant.host(host).vacated(); }, 3s))
            << standbys << " standbys, host " << host << " of " << hosts << ", seed " << seed;
        plant.host(host).stop();
        plant.host(host).start();
        plant.host(host).set_presence(replica::Presence::serving);
      }
    }
  }
}

TEST(Reach, HostsAreDrainedInTurnWhileAllCouplersAreOff) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) drain_in_turn_with_couplers_off(seed);
}

TEST(Reach, ACandidateWithoutItSaysThatItMayYetGoOn) {
  for (const bool reboots : {false, true}) {
    Scenario plant({.hosts = 2, .clients = 0});
    plant.world.excuse_deadlines();
    plant.host(0).crash();
    cut_from_field(plant, 1, 3s);
    EXPECT_TRUE(plant.host(1).status(0).stranded);
    if (reboots) plant.machine().reboot();
    plant.world.run_for(2s);
    EXPECT_FALSE(plant.host(1).status(0).stranded);
    EXPECT_EQ(plant.host(1).status(0).role, reboots ? replica::Role::lost : replica::Role::primary);
  }
}

TEST(Reach, NobodyIsBlamedForAFieldThatIsDown) {
  Scenario plant({.hosts = 4, .standbys = 2, .period = 10ms});
  plant.world.excuse_deadlines();
  for (std::uint32_t host = 0; host < 4; ++host) {
    plant.world.cut(plant.world.between_host_and_field(host), 2s);
  }
  EXPECT_FALSE(plant.world.run_until([&] { return plant.world.status(0).cut_off != 0; }, 5s));
}

TEST(Reach, NorAtAPeriodOfSeconds) {
  for (int tenths = 0; tenths < 10; ++tenths) {
    Scenario plant({.hosts = 4, .standbys = 2, .period = 2s, .clients = 0});
    plant.judged = false;
    plant.run_periods(3 + tenths / 10.0);
    for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, false);
    for (int step = 0; step < 90; ++step) {
      plant.world.run_for(100ms);
      ASSERT_EQ(plant.world.status(0).cut_off, 0) << tenths;
    }
  }
}

TEST(Reach, ALongPeriodDoesNotHideAStandbyThatIsCutOff) {
  Scenario plant({.hosts = 2, .period = 5s, .clients = 0});
  plant.judged = false;
  plant.run_periods(3);
  cut_from_field(plant, 1);
  EXPECT_EQ(plant.world.status(0).cut_off, bit(1));
}

TEST(Reach, CouplersThatReturnAreFoundWhileTheStandbyIsCutFromThem) {
  for (const std::uint32_t hosts : {2, 3}) {
    Scenario plant({.hosts = hosts, .standbys = hosts - 1, .period = 10ms, .clients = 0});
    plant.world.excuse_deadlines();
    for (std::uint32_t host = 0; host < hosts; ++host)
      plant.world.cut(plant.world.between_host_and_field(host), host == 1 ? 5s : 1s);
    plant.world.run_for(2s);
    EXPECT_TRUE(plant.machine().driven()) << hosts;
  }
}

TEST(Reach, APrimaryThatCannotSendToTheCouplersHandsOver) {
  for (const Duration period : {10ms, 200ms}) {
    Scenario plant({.standbys = 2, .period = period, .clients = 0});
    World& world = plant.world;
    const auto outward = [own = world.from(0), field = world.between_host_and_field(0)](
                             const Packet& packet) { return own(packet) && field(packet); };
    world.cut(outward, 1h);
    ASSERT_TRUE(world.run_until([&] { return world.primary(0) == 1U; }, 5s));
    EXPECT_FALSE(world.run_until([&] { return world.primary(0) == 0U; }, 12s));
    plant.host(1).crash();
    plant.run_periods(10);
    EXPECT_TRUE(plant.machine().driven());
  }
}

TEST(Reach, AStandbyThatIsCutFromTheTieBreakerIsNoProtection) {
  Scenario plant({.controllers = 2,
                  .period = 10ms,
                  .clients = 0,
                  .linking = Linking::flagged,
                  .coordinator = true});
  World& world = plant.world;
  const std::uint32_t coordinator = 1;
  const std::uint32_t primary = world.primary(coordinator).value();
  world.cut(world.between_hosts((primary + 1) % 3, (primary + 2) % 3), 3s);
  world.run_for(2s);
  EXPECT_EQ(world.status(coordinator).state, RunState::degraded);
  EXPECT_TRUE(world.status(coordinator).lacks_witness);
  world.run_for(2s);
  EXPECT_EQ(world.status(coordinator).state, RunState::protected_);
}

TEST(Reach, CouplersThatAreOffKeepNoOtherControllerFromMovingBack) {
  const Shape shape{.controllers = 6, .couplers = 20, .period = 100ms, .clients = 0};
  sim::Setup setup = small_plant(shape, 1);
  for (auto& controller : setup.plant.controllers) controller.seats = {0, 1, 2};
  setup.plant.controllers[5].seats = {1, 0, 2};
  Scenario plant(shape, std::move(setup));
  World& world = plant.world;
  world.excuse_deadlines();
  for (std::uint32_t each = 0; each < 5; ++each) world.machine(each).set_power(19, false);
  world.run_for(5s);
  plant.host(1).set_presence(replica::Presence::draining);
  ASSERT_TRUE(world.run_until([&] { return plant.host(1).vacated(); }, 10s));
  plant.host(1).set_presence(replica::Presence::serving);
  EXPECT_TRUE(world.run_until([&] { return world.primary(5) == 1U; }, 15s));
}

}  // namespace
}  // namespace vplc::sim
