// A host whose disk takes no writes.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

std::uint64_t moves(Scenario& plant) {
  return plant.count(Milestone::handed_over) + plant.count(Milestone::complete);
}

std::uint64_t hosts_of_copies(Scenario& plant) {
  return bit(plant.world.primary(0).value()) | plant.world.status(0).members;
}

TEST(FullDisk, ItsCopyMovesAwayAndWritesOutliveAPowerCut) {
  for (const std::uint32_t standbys : {1, 2}) {
    for (std::uint32_t full = 0; full <= standbys; ++full) {
      SCOPED_TRACE(testing::PrintToString(std::pair(standbys, full)));
      Scenario plant({.hosts = standbys + 2, .standbys = standbys, .period = 20ms, .clients = 0});
      plant.world.run_for(1s);
      const std::uint64_t flagged = plant.world.auditor().flagged_outputs();
      plant.host(full).disk().fill();
      plant.world.run_for(6s);
      EXPECT_EQ(hosts_of_copies(plant), bit(plant.shape.hosts) - 1 - bit(full));
      EXPECT_EQ(plant.world.auditor().flagged_outputs(), flagged);
      ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 77), Outcome::done);
      plant.run_periods(3);

      plant.world.excuse_deadlines();
      for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).crash();
      plant.world.start_hosts();
      ASSERT_TRUE(plant.world.resume(0));
      ASSERT_TRUE(plant.becomes_healthy());
      EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 77U);
    }
  }
}

TEST(FullDisk, AStopBesideItEndsAsWithNoStandby) {
  for (const std::uint32_t full : {0, 1}) {
    Scenario plant({.hosts = 2, .period = 20ms, .clients = 0});
    plant.world.run_for(1s);
    plant.host(full).disk().fill();
    plant.world.run_for(4s);
    plant.world.excuse_deadlines();
    std::uint8_t copies = 0;
    const Call stop{0,
                    [](replica::Request& request) {
                      request.kind = replica::Request::Kind::write;
                      request.command = replica::RunCommand::stop;
                      request.id = 77;
                    },
                    1s, [&](Outcome, const replica::Request& request) { copies = request.copies; }};
    EXPECT_EQ(plant.world.call(plant.world.primary(0).value(), stop), Outcome::done) << full;
    EXPECT_EQ(copies, 1);
  }
}

/// The outcome within a second, and the number of disks that it names.
std::pair<Outcome, int> command(Scenario& plant, replica::RunCommand what) {
  int copies = -1;
  const Call call{0,
                  [&](replica::Request& request) {
                    request.kind = replica::Request::Kind::write;
                    request.command = what;
                    request.id = 77 + static_cast<int>(what);
                  },
                  1s, [&](Outcome, const replica::Request& request) { copies = request.copies; }};
  const Outcome outcome = plant.world.call(plant.world.primary(0).value(), call);
  return {outcome, copies};
}

TEST(FullDisk, WithNoOtherAStopAndAStartSayThatNoneHasThem) {
  for (const std::uint32_t hosts : {1, 3}) {
    Scenario plant({.hosts = hosts, .standbys = hosts - 1, .period = 20ms, .clients = 0});
    plant.world.run_for(1s);
    for (std::uint32_t host = 0; host < hosts; ++host) plant.host(host).disk().fill();
    plant.world.run_for(4s);
    plant.world.excuse_deadlines();
    EXPECT_EQ(command(plant, replica::RunCommand::stop), std::pair(Outcome::done, 0)) << hosts;
    EXPECT_EQ(command(plant, replica::RunCommand::start), std::pair(Outcome::done, 0)) << hosts;
    EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 2), Outcome::not_saved) << hosts;
  }
}

TEST(FullDisk, TwoOthersConfirmAtOnceAndOneNever) {
  for (const std::uint32_t full : {0, 1, 2}) {
    Scenario plant({.standbys = 2, .period = 20ms, .clients = 0});
    plant.world.run_for(1s);
    plant.host(full).disk().fill();
    const Duration asked = plant.world.now();
    EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 1), Outcome::done) << full;
    EXPECT_LT(plant.world.now() - asked, 250ms) << full;
    plant.host((full + 1) % 3).disk().fill();
    plant.world.run_for(6s);
    EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 2), Outcome::not_saved) << full;
  }
}

/// Two disks confirm a write beside a full one. Then the power fails, and the `bad` one of them
/// comes back as it was before, or empty.
void lose_a_second_disk(std::uint32_t hosts, std::uint32_t full, std::uint32_t bad, bool empty) {
  Scenario plant({.hosts = hosts, .standbys = 2, .period = 20ms, .clients = 0});
  plant.world.run_for(1s);
  const auto earlier = plant.host(bad).disk().contents();
  plant.host(full).disk().fill();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 77), Outcome::done);
  plant.run_periods(3);
  plant.world.excuse_deadlines();
  for (std::uint32_t host = 0; host < hosts; ++host) plant.host(host).crash();
  plant.host(full).disk().mend();
  plant.host(bad).disk().replace(empty ? Disk::Contents() : earlier);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.resume(0));
  ASSERT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 77U);
}

TEST(FullDisk, WhatTwoOthersConfirmedOutlivesTheLossOfEither) {
  for (const std::uint32_t hosts : {3, 5}) {
    for (const std::uint32_t full : {0, 1, 2}) {
      for (const std::uint32_t bad : {(full + 1) % 3, (full + 2) % 3}) {
        for (const bool empty : {false, true}) {
          SCOPED_TRACE(testing::PrintToString(std::tuple(hosts, full, bad, empty)));
          lose_a_second_disk(hosts, full, bad, empty);
        }
      }
    }
  }
}

TEST(FullDisk, NothingMovesWhenAllFillAndAreEmptiedTogether) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario plant({.standbys = 2, .period = 50ms, .clients = 0}, seed);
    plant.world.run_for(3s);
    const std::uint64_t before = moves(plant);
    for (const std::uint32_t host : {0, 1, 2}) plant.host(host).disk().fill();
    plant.world.run_for(10s);
    for (const std::uint32_t host : {0, 1, 2}) plant.host(host).mend();
    plant.world.run_for(40s);
    EXPECT_EQ(moves(plant), before) << seed;
  }
}

TEST(FullDisk, ItGetsItsCopyBackOnlyOnceItHasWorkedForAWhile) {
  Scenario plant({.period = 50ms, .clients = 0});
  plant.host(0).disk().fill();
  plant.world.run_for(8s);
  const std::uint64_t before = moves(plant);
  plant.host(0).mend();
  plant.world.run_for(25s);
  EXPECT_EQ(moves(plant), before);
  EXPECT_EQ(hosts_of_copies(plant), bit(1) | bit(2));
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 15s));
}

TEST(FullDisk, ItsHostIsStillBetterThanNoStandby) {
  Scenario plant({.period = 20ms, .clients = 0});
  plant.host(1).disk().fill();
  plant.world.run_for(6s);
  ASSERT_EQ(plant.world.standby(0), 2U);
  plant.host(2).crash();
  ASSERT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(plant.world.standby(0), 1U);
}

}  // namespace
}  // namespace vplc::sim
