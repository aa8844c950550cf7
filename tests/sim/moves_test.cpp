// Relocations, removals, returns and replacements.
#include "lab/sim/mover.hpp"
#include "scenario.hpp"

namespace vplc::sim {
namespace {

constexpr std::uint64_t kAll = 0b111111;

struct Site {
  explicit Site(std::uint64_t first_hosts, std::uint64_t seed = 1, Level level = Level::k0_7)
      : plant({.hosts = 6, .standbys = 2, .period = 20ms, .clients = 0}, seed),
        mover(world, level) {
    plant.judged = false;
    world.excuse_deadlines();
    if (level >= Level::k0_8) relocate(0);
    relocate(first_hosts);
    EXPECT_EQ(mover.resume(), Outcome::done);
  }

  void relocate(std::uint64_t hosts, std::uint64_t informed = kAll) {
    mover.deploy(hosts);
    mover.deliver(informed);
  }
  void crash(std::uint64_t hosts) {
    for (const std::size_t host : Bits(hosts)) plant.host(host).crash();
  }
  /// The couplers forget their epochs.
  void cut_power() {
    crash(kAll);
    for (const bool on : {false, true}) {
      for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, on);
    }
  }
  void write(std::uint32_t value) {
    EXPECT_EQ(write_tag(world, 0, "BatchTarget", value), Outcome::done);
  }
  auto value() { return read_tag(world, 0, "BatchTarget"); }

  Scenario plant;
  World& world = plant.world;
  Mover mover;
};

TEST(Moves, NoneThatKeepsAllHostsLosesAWriteAndEachLeavesItStopped) {
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    Random random(seed);
    std::uint64_t hosts = 0b111;
    Site site(hosts, seed);
    for (std::uint32_t step = 100; step < 108; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      site.write(step);
      const std::uint64_t before = hosts;
      hosts = 1 + random.below(kAll);
      if (random.chance(0.5)) hosts |= before;
      if (hosts == before || random.chance(0.5)) {
        site.cut_power();
        site.relocate(0, random.below(kAll + 1));
      }
      const bool may_lose = site.mover.deploy(hosts);
      random.chance(0.3) ? site.cut_power() : site.crash(random.below(kAll));
      site.mover.deliver(kAll);
      site.world.start_hosts();
      ASSERT_EQ(site.mover.resume(), Outcome::done);
      ASSERT_TRUE(site.world.status(0).halts.by_operator);
      ASSERT_TRUE(may_lose || site.value() == step);
    }
  }
}

TEST(Moves, NorDoesAReturnOnOtherHostsWhereSeatsChangeLive) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Random random(seed);
    std::uint64_t hosts = 0b111;
    Site site(hosts, seed, Level::k0_8);
    for (std::uint32_t step = 100; step < 106; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      site.write(step);
      hosts = (1 + random.below(kAll)) | (random.chance(0.5) ? hosts : 0);
      site.cut_power();
      site.relocate(0, random.below(kAll + 1));
      const bool may_lose = site.mover.deploy(hosts);
      site.mover.deliver(kAll);
      site.world.start_hosts();
      ASSERT_EQ(site.mover.resume(), Outcome::done);
      ASSERT_TRUE(site.world.status(0).halts.by_operator);
      ASSERT_TRUE(may_lose || site.value() == step);
    }
  }
}

TEST(Moves, NewHostsRunNothingUntilTheFormerOnesHaveLetGo) {
  Site site(0b000111);
  site.relocate(0b111000, 0b111000);
  for (const bool force : {false, true}) EXPECT_EQ(site.mover.resume(force), Outcome::former_hosts);
  site.crash(0b000111);
  EXPECT_EQ(site.mover.resume(), Outcome::former_hosts);
  EXPECT_FALSE(site.world.primary(0));
  EXPECT_EQ(site.mover.resume(true), Outcome::done);
}

TEST(Moves, CyclesRiseThoughNoDiskOrCouplerKnowsTheLastRun) {
  Site site(0b000011);
  const wire::Cycle before = site.world.status(0).cycle;
  site.mover.deploy(0b001100);
  site.cut_power();
  site.mover.deliver(kAll);
  site.world.start_hosts();
  ASSERT_EQ(site.mover.resume(), Outcome::done);
  EXPECT_GT(site.world.status(0).cycle, before);
}

TEST(Moves, NewHostsDoNotStandInForTheOnlyDisk) {
  Site site(0b001);
  site.write(222);
  site.relocate(0b111);
  site.crash(0b001);
  Disk& disk = site.plant.host(0).disk();
  const Disk::Contents volume = disk.contents();
  disk.replace({});
  site.world.start_hosts();
  EXPECT_EQ(site.mover.resume(), Outcome::state_on_lost_disks);
  site.crash(0b001);
  disk.replace(volume);
  site.world.start_hosts();
  EXPECT_EQ(site.mover.resume(), Outcome::done);
  EXPECT_EQ(site.value(), 222U);
}

TEST(Moves, NorDoTheyAfterASecondMoveWithNoRunBetween) {
  Site site(0b001);
  site.write(222);
  site.relocate(0b0111);
  site.relocate(0b1111);
  site.crash(0b001);
  site.plant.host(0).disk().replace({});
  site.world.start_hosts();
  EXPECT_EQ(site.mover.resume(), Outcome::state_on_lost_disks);
}

TEST(Moves, AnOnlySeatCatchesUpWithItsOwnRun) {
  Site site(0b001);
  site.relocate(0b010);
  ASSERT_EQ(site.mover.resume(), Outcome::done);
  site.write(222);
  site.cut_power();
  site.world.start_hosts();
  EXPECT_EQ(site.mover.resume(), Outcome::done);
}

TEST(Moves, ASuccessorMakesNoMajorityUntilTheOldOneKnowsOfIt) {
  for (const bool old_hosts_know : {false, true}) {
    Site site(0b0111);
    site.plant.host(2).set_presence(replica::Presence::draining);
    site.world.run_for(1s);
    site.mover.deploy(0b1011, 0b0100);
    site.mover.deliver(old_hosts_know ? kAll : 0b1001);
    site.world.run_for(old_hosts_know ? 5s : 0s);
    for (const std::uint32_t near : {0, 3}) {
      for (const std::uint32_t far : {1, 2})
        site.world.cut(site.world.between_hosts(near, far), 60s);
    }
    site.crash(0b1001);
    site.world.start_hosts();
    EXPECT_EQ(site.mover.resume(true), old_hosts_know ? Outcome::done : Outcome::too_few_hosts);
  }
}

TEST(Moves, AnEmptyDiskCatchesUpOnlyOnceTheStopOfTheResumeIsSaved) {
  Site site(0b111);
  site.crash(kAll);
  site.plant.host(2).disk().replace({});
  site.world.start_hosts();
  site.world.run_for(2s);
  const auto restart = [](replica::Request& request) {
    request.kind = replica::Request::Kind::restart;
  };
  const auto hang_disks = [&](Outcome outcome, const replica::Request&) {
    for (const std::size_t host : Bits(outcome == Outcome::done ? kAll : 0))
      site.plant.host(host).disk().set_delay(600s);
  };
  ASSERT_TRUE(site.world.call(0, {0, restart, 3s, hang_disks}) == Outcome::done ||
              site.world.call(1, {0, restart, 3s, hang_disks}) == Outcome::done);
  site.world.run_for(3s);
  EXPECT_TRUE(site.plant.host(2).status(0).has_lost_memory);
}

TEST(Moves, ARebuiltSeatTakesNoCopyOfTheOldRun) {
  Site site(0b111);
  auto rebuilt = std::make_shared<plant::Plant>(*site.world.layout());
  rebuilt->controllers[0].stop_on_standby_loss = true;
  site.crash(0b100);
  site.plant.host(2).adopt(rebuilt);
  site.world.run_for(1s);
  site.world.start_hosts();
  site.world.run_for(5s);
  EXPECT_NE(site.plant.host(2).status(0).role, replica::Role::standby);
}

TEST(Moves, AClosedSeatWithTheNewestStateRestartsItUnasked) {
  Scenario plant({.standbys = 2, .period = 20ms, .clients = 0, .restarts_unasked = true});
  plant.judged = false;
  auto closing = std::make_shared<plant::Plant>(*plant.world.layout());
  closing->controllers[0].closed_seats = 0b001;
  for (const std::uint32_t host : {2, 1, 0}) {
    plant.world.run_for(2s);
    plant.host(host).crash();
    plant.host(host).adopt(closing);
  }
  plant.world.start_hosts();
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.primary(0).has_value(); }, 20s));
}

}  // namespace
}  // namespace vplc::sim
