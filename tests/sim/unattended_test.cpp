// `after_power_loss = "restart"`.
#include "sim/outage.hpp"

namespace vplc::sim {
namespace {

Shape restarting(std::uint32_t hosts = 3) {
  return {.hosts = hosts,
          .standbys = hosts > 2 ? 2U : 1U,
          .period = 10ms,
          .clients = 0,
          .restarts_unasked = true};
}

/// The seat that began the present run.
replica::SeatStatus starter_of(Scenario& plant) {
  replica::SeatStatus latest;
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
    const replica::SeatStatus seat = plant.host(host).status(0);
    if (seat.started > latest.started) latest = seat;
  }
  return latest;
}

void write_and_black_out(Scenario& plant, replica::RunCommand command = {}) {
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222, command), Outcome::done);
  black_out(plant);
}

TEST(Unattended, ItComesBackWithItsConfirmedWrites) {
  for (const std::uint32_t hosts : {1, 2, 3, 4, 6}) {
    Scenario plant(restarting(hosts));
    write_and_black_out(plant);
    plant.world.run_for(1h);
    plant.world.start_hosts();
    ASSERT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 500ms)) << hosts;
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
    EXPECT_TRUE(starter_of(plant).unattended);
    EXPECT_EQ(starter_of(plant).lost_scans, 100U);
  }
}

TEST(Unattended, CouplersThatStayedOnTellHowManyScansWereLost) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario plant(restarting(), seed);
    plant.world.excuse_deadlines();
    plant.world.run_for(2s);
    for (const std::uint32_t host : {0, 1, 2}) plant.host(host).crash();
    plant.world.run_for(1min);
    const wire::Cycle applied = plant.world.auditor().last_applied(0);
    plant.world.start_hosts();
    ASSERT_TRUE(plant.becomes_healthy());
    const replica::SeatStatus starter = starter_of(plant);
    EXPECT_EQ(starter.lost_scans, std::max(applied, starter.restored + 1) - starter.restored);
  }
}

TEST(Unattended, AHoldAtTwoHostsBindsTheThirdUntilAnOperatorStartsIt) {
  for (const std::uint32_t unaware : {0, 1, 2}) {
    SCOPED_TRACE(unaware);
    Scenario plant(restarting());
    write_and_black_out(plant);
    const plant::Loaded& program = plant.world.setup().programs[0];
    const Revisions hold{program, program, plant.machine().coupler_count(), 1, 1};
    for (const std::uint32_t host : Bits(0b111 & ~bit(unaware))) plant.host(host).install(hold);
    plant.world.start_hosts();
    EXPECT_TRUE(plant.stays_safe());
    ASSERT_TRUE(plant.world.status(0).halts.by_operator);

    plant.host(unaware).install(hold);
    plant.run_periods(2);
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, replica::RunCommand::start),
              Outcome::done);
    write_and_black_out(plant);
    plant.world.start_hosts();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 3s));
  }
}

TEST(Unattended, ACleanStartLosesNoScan) {
  Scenario plant(restarting());
  write_and_black_out(plant);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.becomes_healthy());
  plant.world.run_for(1s);
  stop_plant(plant);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.becomes_healthy());
  EXPECT_FALSE(starter_of(plant).unattended);
  EXPECT_EQ(starter_of(plant).lost_scans, 0U);
}

TEST(Unattended, AStoppedOneStaysStoppedAndKeepsItsCountUntilItHasRun) {
  Scenario plant(restarting());
  write_and_black_out(plant, replica::RunCommand::stop);
  plant.world.run_for(1min);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  ASSERT_TRUE(plant.world.status(0).halts.by_operator);
  stop_plant(plant);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_FALSE(starter_of(plant).unattended);
  EXPECT_EQ(starter_of(plant).lost_scans, 100U);
}

TEST(Unattended, ItWaitsForHostsThatBootMinutesApart) {
  for (const std::uint32_t last : {0, 1, 2, 3}) {
    Scenario plant(restarting(4));
    write_and_black_out(plant);
    for (const std::uint32_t step : {1, 2, 3}) {
      plant.host((last + step) % 4).start();
      ASSERT_FALSE(plant.world.run_until([&] { return !plant.machine().safe(); }, 3min));
    }
    plant.host(last).start();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 500ms));
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  }
}

TEST(Unattended, ThePowerMayFailAgainAtAnyMomentOfTheRestart) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Scenario plant(restarting(), seed);
    write_and_black_out(plant);
    for (int cuts = 0; cuts < 3; ++cuts) {
      plant.world.start_hosts();
      plant.world.run_for(plant.draw_length(30));
      black_out(plant);
    }
    plant.world.start_hosts();
    ASSERT_TRUE(plant.becomes_healthy()) << seed;
    ASSERT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U) << seed;
    EXPECT_GT(starter_of(plant).lost_scans, 0U);
  }
}

TEST(Unattended, ItComesBackStoppedBesideOneLostDiskAndNotAtAllBesideMore) {
  for (const std::uint32_t lost : {1, 2, 3}) {
    Scenario plant(restarting());
    write_and_black_out(plant);
    for (std::uint32_t host = 0; host < lost; ++host) plant.host(host).disk().replace({});
    plant.world.start_hosts();
    EXPECT_FALSE(plant.world.run_until([&] { return !plant.machine().safe(); }, 1min));
    EXPECT_EQ(plant.world.primary(0).has_value(), lost == 1);
  }
}

TEST(Unattended, ACopyThatSurvivedGetsItsChanceFirst) {
  Scenario plant(restarting(4));
  plant.world.excuse_deadlines();
  plant.world.run_for(1s);
  plant.host(0).crash();
  plant.machine().reboot();
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 5s));
}

TEST(Unattended, ACopyThatSurvivedLosesNoChanceToAnOutageOfTheHosts) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Shape shape = restarting();
    shape.period = 1s;
    Scenario plant(shape, seed);
    World& world = plant.world;
    world.excuse_deadlines();
    world.run_for(3s);
    const wire::Epoch started = starter_of(plant).started;
    const Duration outage = 30s + seed * 100ms;
    for (const std::uint32_t host : {0, 1, 2})
      world.cut(world.between_host_and_field(host), outage);
    plant.host(0).crash();
    plant.host(0).start();
    world.run_for(20s);
    for (const std::uint32_t host : {0, 1, 2}) world.cut(world.around(bit(host)), outage - 20s);
    world.run_for(outage);
    ASSERT_TRUE(world.primary(0)) << seed;
    EXPECT_LE(starter_of(plant).started, started) << seed;
  }
}

/// The primary outlives the others by 10 s, takes a stop, and loses power with the couplers. Gives
/// its disk as it was after 3 s.
Disk::Contents stop_on_the_last_host(Scenario& plant) {
  plant.world.excuse_deadlines();
  plant.world.run_for(3s);
  for (std::uint32_t host = 1; host < plant.shape.hosts; ++host) plant.host(host).crash();
  plant.world.run_for(3s);
  Disk::Contents copy = plant.host(0).disk().contents();
  plant.world.run_for(7s);
  write_tag(plant.world, 0, "BatchTarget", 1, replica::RunCommand::stop);
  EXPECT_TRUE(plant.world.status(0).halts.by_operator);
  plant.world.run_for(1s);
  black_out(plant);
  return copy;
}

TEST(Unattended, ItComesBackStoppedIfTheLastHostsDiskMayHaveLostAStop) {
  Scenario plant(restarting());
  const Disk::Contents copy = stop_on_the_last_host(plant);
  plant.host(0).disk().replace(copy);
  plant.judged = false;
  plant.world.start_hosts();
  EXPECT_FALSE(plant.world.run_until([&] { return !plant.machine().safe(); }, 20s));
  EXPECT_TRUE(plant.world.status(0).halts.by_operator);
}

TEST(Unattended, ItWaitsForAHostThatMayHaveRunOnAlone) {
  Scenario plant(restarting(5));
  stop_on_the_last_host(plant);
  for (const std::uint32_t host : {1, 2, 3, 4}) plant.host(host).start();
  EXPECT_FALSE(plant.world.run_until([&] { return plant.world.primary(0).has_value(); }, 30s));
  plant.host(0).start();
  plant.world.run_for(3s);
  EXPECT_TRUE(plant.world.status(0).halts.by_operator);
}

TEST(Unattended, CouplersThatStayedOnShowThatASilentHostDidNotRunOn) {
  Scenario plant(restarting(5));
  plant.world.excuse_deadlines();
  plant.world.run_for(3s);
  for (std::uint32_t host = 0; host < 5; ++host) plant.host(host).crash();
  plant.world.run_for(1s);
  for (const std::uint32_t host : {1, 2, 3, 4}) plant.host(host).start();
  EXPECT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 10s));
}

}  // namespace
}  // namespace vplc::sim
