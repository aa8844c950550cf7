// Disks that are empty, damaged or from another first run, and runs that others have replaced.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/sim/describe.hpp"
#include "sim/outage.hpp"
#include "wire/patch.hpp"

namespace vplc::sim {
namespace {

using replica::Role;

enum class Fate : std::uint8_t { emptied, old_disk };

void befall(Disk& disk, Fate fate, const Disk::Contents& old) {
  disk.replace(fate == Fate::old_disk ? old : Disk::Contents());
}

void edit_start(Scenario& plant, std::uint32_t host, const auto& edit) {
  const std::uint32_t id = plant.world.setup().plant.controllers[0].id;
  store::MemoryDisk disk;
  disk.file = plant.host(host).disk().contents();
  store::Log log(disk);
  replica::StartRecord start = log.find(id)->on_disk.start;
  edit(start);
  log.put_start(id, start);
  ASSERT_FALSE(log.flush());
  plant.host(host).disk().replace(disk.file);
}

/// Hosts 1 and 2 run the controller without host 0, confirm 222, and lose power.
void miss_a_run(Scenario& plant) {
  plant.host(1).start();
  plant.host(2).start();
  ASSERT_TRUE(plant.world.resume(0, true));
  ASSERT_TRUE(plant.becomes_healthy());
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  black_out(plant);
}

TEST(ForgetfulDisk, ItDoesNotVouchForAnOldRunWhileAHostIsLate) {
  for (const Disk::Contents& forgotten : {Disk::Contents(), Disk::Contents(Bytes())}) {
    Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
    stop_plant(plant);
    miss_a_run(plant);
    plant.host(1).disk().replace(forgotten);
    plant.host(0).start();
    // The second time, its log is sound again.
    for (int boots = 0; boots < 2; ++boots) {
      plant.host(1).stop();
      plant.host(1).start();
      EXPECT_TRUE(plant.stays_safe());
    }
    EXPECT_EQ(plant.host(0).status(0).awaited, bit(2));
    plant.host(2).start();
    EXPECT_TRUE(plant.stays_safe());
    ASSERT_TRUE(plant.world.resume(0));
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  }
}

TEST(ForgetfulDisk, OneCostsACleanStartNothingWhenAllAnswer) {
  for (const std::uint32_t hosts : {2, 3, 4}) {
    Scenario plant({.hosts = hosts, .clients = 0});
    stop_plant(plant);
    plant.host(0).disk().replace({});
    plant.world.start_hosts();
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

TEST(ForgetfulDisk, ItVouchesAgainOnceItHasCaughtUp) {
  Scenario plant({.hosts = 4, .standbys = 2, .clients = 0});
  plant.host(2).crash();
  plant.host(2).disk().replace({});
  plant.host(2).start();
  plant.world.run_for(2s);
  stop_plant(plant);
  for (const std::uint32_t host : {0, 2, 3}) plant.host(host).start();
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(ForgetfulDisk, ASeatMayBeSilentOnlyForAStateFromFourSeats) {
  for (const std::uint8_t seats : {3, 4}) {
    Scenario plant({.hosts = 4, .standbys = 2, .clients = 0});
    stop_plant(plant);
    for (const std::uint32_t host : {0, 1, 2}) {
      edit_start(plant, host, [&](auto& start) { start.seats = seats; });
      plant.host(host).start();
    }
    EXPECT_TRUE(seats == 4 ? plant.becomes_healthy() : plant.stays_safe());
  }
}

TEST(ForgetfulDisk, EmptyOnesBeginNoFirstRun) {
  for (const std::uint32_t hosts : {1, 2, 3, 4}) {
    Scenario plant({.hosts = hosts, .clients = 0});
    stop_plant(plant);
    plant.machine().reboot();
    for (std::uint32_t host = 0; host < hosts; ++host) plant.host(host).disk().replace({});
    plant.world.start_hosts();
    EXPECT_TRUE(plant.stays_safe());
    EXPECT_FALSE(plant.world.resume(0, false, {}));
  }
}

/// The log of a host that lost its disk, and then caught up with another controller only.
Disk::Contents recovered_log(const Scenario& plant) {
  const std::array other{plant.world.setup().plant.controllers[0].id + 1};
  store::MemoryDisk disk;
  store::Log log(disk);
  log.put_start(other[0], {.memory = wire::Memory::whole});
  log.note_recovery(other);
  EXPECT_FALSE(log.flush());
  return disk.file;
}

TEST(ForgetfulDisk, RecoveredOnesBeginAFirstRunOnlyBesideOneThatWasFormatted) {
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  for (const std::uint32_t hosts : {1, 2, 3, 4}) {
    Scenario plant({.hosts = hosts, .clients = 0});
    plant.judged = false;
    stop_plant(plant);
    for (std::uint32_t host = 0; host < hosts; ++host)
      plant.host(host).disk().replace(recovered_log(plant));
    plant.world.start_hosts();
    EXPECT_TRUE(plant.stays_safe());
    EXPECT_FALSE(plant.world.resume(0, false, {}));
    plant.host(0).crash();
    plant.host(0).disk().replace(formatted.file);
    plant.host(0).start();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 5s));
  }
}

// needless-forced-resumes.md
TEST(KnownBugForgetfulDisk, ANewControllerStartsOnHostsThatHaveAllLostADisk) {
  Scenario plant({.hosts = 3, .clients = 0});
  plant.judged = false;
  stop_plant(plant);
  for (const std::uint32_t host : {0, 1, 2}) plant.host(host).disk().replace(recovered_log(plant));
  plant.world.start_hosts();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(plant.stays_safe()), "stays_safe");
}

TEST(ForgetfulDisk, AStopThatTwoDisksHaveOutlivesTheRollbackOfEither) {
  for (const auto& [bad, is_noticed] :
       {std::pair{0U, true}, {1U, true}, {0U, false}, {1U, false}}) {
    Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
    plant.judged = false;
    plant.world.run_for(1s);
    for (const std::uint32_t host : {1, 2}) plant.host(host).crash();
    plant.world.run_for(1s);
    const Disk::Contents old = plant.host(bad).disk().contents();
    int disks = 0;
    const Call stop{0,
                    [](replica::Request& request) {
                      request.kind = replica::Request::Kind::write;
                      request.id = 7;
                      request.command = replica::RunCommand::stop;
                    },
                    1s, [&](Outcome /*outcome*/, const auto& request) { disks = request.copies; }};
    // It acts at once. The API confirms it only by this count.
    ASSERT_EQ(plant.world.call(0, stop), Outcome::done);
    EXPECT_EQ(disks, 1);
    const wire::Cycle stopped_by = plant.world.status(0).cycle;
    EXPECT_TRUE(plant.stays_safe());
    plant.host(1).start();
    plant.world.run_for(2s);
    ASSERT_EQ(plant.world.call(0, stop), Outcome::done);
    ASSERT_EQ(disks, 2);
    black_out(plant);
    plant.host(bad).disk().replace(old);
    // Without receipts, nothing shows that a disk is an older copy.
    if (!is_noticed) {
      for (const std::uint32_t host : {0, 1, 2})
        edit_start(plant, host, [](auto& start) { start.receipt = {}; });
    }
    plant.world.start_hosts();
    plant.world.run_for(2s);
    // An old disk that is noticed stops the run by itself. Otherwise only the stored stop does.
    bool stops_by_itself = false;
    const Call resume{0,
                      [starts = !is_noticed](auto& request) {
                        request.kind = replica::Request::Kind::restart;
                        request.starts = starts;  // The third host's disk is stale.
                      },
                      3s,
                      [&](Outcome /*outcome*/, const auto& request) {
                        EXPECT_GE(request.scan.cycle, stopped_by);
                        stops_by_itself = request.begins_stopped();
                      }};
    ASSERT_EQ(plant.world.call(1 - bad, resume), Outcome::done);
    EXPECT_EQ(stops_by_itself, is_noticed);
    EXPECT_TRUE(plant.stays_safe());
  }
}

TEST(ForgetfulDisk, APlainResumeIsRefusedIfTheDisksOfBothCopiesWereFormatted) {
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  Scenario plant({.hosts = 3, .standbys = 1, .clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  black_out(plant);
  for (const std::uint32_t host : {0, 1}) plant.host(host).disk().replace(formatted.file);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_FALSE(plant.world.resume(0, false, {}));
}

TEST(ForgetfulDisk, FormattedOnesDoNotStandInForTheOnlyOneWithAState) {
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  black_out(plant);
  // The disks are as if the plant had run on one host, and then been given two more.
  edit_start(plant, 0, [](auto& start) { start.seats = 1; });
  const Disk::Contents volume = plant.host(0).disk().contents();
  plant.host(0).disk().replace({});
  for (const std::uint32_t host : {1, 2}) plant.host(host).disk().replace(formatted.file);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  const Call resume{0, [](auto& request) { request.kind = replica::Request::Kind::restart; }, 3s};
  ASSERT_EQ(plant.world.call(1, resume), Outcome::state_on_lost_disks);
  plant.host(0).crash();
  plant.host(0).disk().replace(volume);
  plant.host(0).start();
  ASSERT_TRUE(plant.world.resume(0));
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

TEST(ForgetfulDisk, AFormattedOneVouchesForNothingBesideOneThatKnowsOfAStart) {
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  Scenario plant({.hosts = 3, .clients = 0});
  plant.judged = false;
  black_out(plant);
  // Those two are as if they had just been added, and had no copy yet.
  edit_start(plant, 2, [](auto& start) { start.receipt = {}; });
  plant.host(1).disk().replace(plant.host(2).disk().contents());
  plant.host(0).disk().replace(formatted.file);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_FALSE(plant.world.resume(0, false, {}));
}

TEST(ForgetfulDisk, AnyOneThatSurvivesShowsThatAFirstRunBegan) {
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  Scenario plant({.hosts = 3, .clients = 0});
  plant.judged = false;
  black_out(plant);
  for (const std::uint32_t host : {0, 1, 2}) plant.host(host).disk().replace(formatted.file);
  plant.host(2).disk().set_delay(1s);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 5s));
  black_out(plant);
  for (const std::uint32_t host : {0, 1}) plant.host(host).disk().replace(formatted.file);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_FALSE(plant.world.resume(0, false, {}));
}

TEST(FirstStart, ASlowDiskOnlyDelaysIt) {
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    Scenario plant({.hosts = 3, .clients = 0}, seed);
    plant.judged = false;
    black_out(plant);
    for (const std::uint32_t host : {0, 1, 2}) plant.host(host).disk().replace(formatted.file);
    plant.host(2).disk().set_delay(1s);
    // An answer that was still on its way would tell of the run before.
    plant.world.run_for(1ms);
    plant.world.start_hosts();
    ASSERT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 30s)) << seed;
  }
}

TEST(ForgetfulDisk, AResumeBesideOneComesBackStopped) {
  Scenario plant({.hosts = 2, .clients = 0});
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  black_out(plant);
  plant.host(0).disk().replace({});
  plant.world.start_hosts();
  const Call restart{0, [](auto& request) { request.kind = replica::Request::Kind::restart; }, 3s};
  ASSERT_EQ(plant.world.call(1, restart), Outcome::done);
  plant.judged = false;
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.status(0).halts.by_operator);
}

TEST(ForgetfulDisk, AMajorityOfEmptyOnesBeginsNoFirstRun) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  stop_plant(plant);
  for (const std::uint32_t host : {1, 2}) {
    plant.host(host).disk().replace({});
    plant.host(host).start();
  }
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_EQ(plant.host(1).status(0).role, Role::starting);
  plant.host(0).start();
  ASSERT_FALSE(plant.world.resume(0));
  ASSERT_TRUE(plant.world.resume(0, true));
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

TEST(ForgetfulDisk, DamagedOnesBeginNoFirstRun) {
  Scenario plant({.hosts = 2, .clients = 0});
  stop_plant(plant);
  for (const std::uint32_t host : {0, 1}) plant.host(host).disk().replace(Bytes());
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.lost(0));
}

/// Host 0 owns the controller alone, and is hidden while the others resume it. Then they and the
/// couplers lose power, and host 1 comes back with that disk.
void forget_a_resume(Scenario& plant, Fate fate) {
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  plant.host(2).crash();
  const Disk::Contents old = plant.host(1).disk().contents();
  // By then the primary has sealed its epoch.
  plant.world.run_for(600ms);
  ASSERT_TRUE(read_tag(plant.world, 0, "BatchTarget"));
  plant.host(0).freeze(6s);
  plant.world.cut(plant.world.around(bit(0)), 6s);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.resume(0, true));
  ASSERT_TRUE(plant.becomes_healthy());
  plant.host(1).crash();
  plant.host(2).crash();
  plant.machine().reboot();
  befall(plant.host(1).disk(), fate, old);
  ASSERT_TRUE(plant.world.run_until([&] { return plant.host(0).responsive(); }, 6s));
  plant.host(1).start();
}

TEST(ForgetfulDisk, ItDoesNotVouchForASupersededRun) {
  for (const Fate fate : {Fate::emptied, Fate::old_disk}) {
    Scenario plant({.hosts = 3, .clients = 0});
    forget_a_resume(plant, fate);
    EXPECT_TRUE(plant.stays_safe());
    EXPECT_NE(write_tag(plant.world, 0, "BatchTarget", 5), Outcome::done);
  }
}

TEST(CopiedLog, AForcedResumeMakesItWhole) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  plant.world.run_for(1s);
  black_out(plant);
  plant.world.run_for(1s);
  for (const std::uint32_t host : {1, 2}) {
    plant.host(host).start();
  }
  ASSERT_TRUE(plant.stays_safe());
  ASSERT_TRUE(plant.world.resume(0, true));
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
}

TEST(CopiedLog, AWriteIsConfirmedBesideADeadHost) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(2).crash();
  plant.world.run_for(1s);
  plant.host(1).crash();
  plant.world.run_for(1s);
  plant.host(1).start();
  plant.world.run_for(4s);
  EXPECT_EQ(plant.host(1).status(0).awaited, 0);
  EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 6), Outcome::done);
}

TEST(CopiedLog, ItDoesNotVouchForAnOldRunWhileAHostIsLate) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  stop_plant(plant);
  const Disk::Contents old = plant.host(1).disk().contents();
  miss_a_run(plant);
  plant.host(1).disk().replace(old);
  plant.host(0).start();
  // The second time, the file is one that it has written itself.
  for (int boots = 0; boots < 2; ++boots) {
    plant.host(1).stop();
    plant.host(1).start();
    EXPECT_TRUE(plant.stays_safe());
  }
  plant.host(2).start();
  EXPECT_TRUE(plant.stays_safe());
  ASSERT_TRUE(plant.world.resume(0));
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

TEST(ForgetfulDisk, CyclesRiseThroughResumesThatFindNoState) {
  const Shape shape{.hosts = 3, .clients = 0};
  Trial plant(shape, small_plant(shape, 1));
  World& world = plant.world;
  world.excuse_deadlines();
  const auto start_hosts = [&] {
    world.start_hosts();
    for (const std::uint32_t host : {1, 2})
      world.host(host).set_presence(replica::Presence::draining);
  };
  start_hosts();
  for (int losses = 0; losses < 3; ++losses) {
    world.run_for(10s);
    const wire::Cycle reached = world.status(0).cycle;
    ASSERT_GT(reached, 1000U);
    for (std::uint32_t host = 0; host < shape.hosts; ++host) world.host(host).crash();
    world.host(0).disk().replace({});
    world.machine(0).reboot();
    start_hosts();
    ASSERT_TRUE(world.resume(0, true));
    ASSERT_EQ(world.host(0).status(0).restored, 0U);
    EXPECT_GT(world.status(0).cycle, reached);
  }
}

/// Host 2's disk in another plant, which has been resumed and so has far higher epochs.
Disk::Contents disk_of_another_plant() {
  Scenario other({.hosts = 3, .standbys = 2, .clients = 0}, 7);
  other.world.excuse_deadlines();
  black_out(other);
  other.world.start_hosts();
  EXPECT_TRUE(other.world.resume(0));
  EXPECT_EQ(write_tag(other.world, 0, "BatchTarget", 111), Outcome::done);
  other.world.run_for(1s);
  stop_plant(other);
  return other.host(2).disk().contents();
}

TEST(ForeignDisk, ItIsSetAsideAndDisturbsNoRun) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  plant.host(2).crash();
  plant.host(2).disk().replace(disk_of_another_plant());
  plant.host(2).start();
  plant.world.run_for(2s);
  EXPECT_TRUE(plant.world.all_complete());
  EXPECT_EQ(plant.host(2).disk().states_set_aside(), 1);
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  stop_plant(plant);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(ForeignDisk, AtAColdStartItNeedsAResume) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.judged = false;
  // A rebuild makes this plant the younger one.
  stop_plant(plant);
  store::MemoryDisk formatted;
  store::Log(formatted).format();
  for (const std::uint32_t host : {0, 1, 2}) plant.host(host).disk().replace(formatted.file);
  plant.world.run_for(1h);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.becomes_healthy());
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  stop_plant(plant);
  plant.host(2).disk().replace(disk_of_another_plant());
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.lost(0));
  ASSERT_TRUE(plant.world.resume(0));
  plant.world.run_for(2s);
  EXPECT_TRUE(plant.world.all_complete());
  EXPECT_EQ(plant.host(1).disk().states_set_aside(), 0);
  EXPECT_EQ(plant.host(2).disk().states_set_aside(), 1);
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

/// Host 2's disk in a plant whose first run began later than any other's.
Disk::Contents disk_of_a_younger_plant() {
  const Shape shape{.hosts = 3, .standbys = 2, .clients = 0};
  World other(small_plant(shape, 7));
  other.run_for(1h);
  other.start_hosts();
  EXPECT_TRUE(other.run_until([&] { return other.all_complete(); }, 3s));
  EXPECT_EQ(write_tag(other, 0, "BatchTarget", 111), Outcome::done);
  EXPECT_TRUE(other.stop_cleanly());
  return other.host(2).disk().contents();
}

void move_log_away(Scenario& plant, std::uint32_t host) {
  plant.host(host).crash();
  plant.host(host).disk().replace({});
  plant.host(host).start();
}

TEST(ForeignDisk, AYoungerOneWinsNoResumeOverAMajority) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.judged = false;
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  stop_plant(plant);
  plant.host(2).disk().replace(disk_of_a_younger_plant());
  plant.world.start_hosts();
  EXPECT_FALSE(plant.world.resume(0, true, 5s));
  const Call restart{0,
                     [](auto& request) {
                       request.kind = replica::Request::Kind::restart;
                       request.force = true;
                     },
                     3s};
  for (const std::uint32_t host : {0, 1, 2})
    EXPECT_EQ(plant.world.call(host, restart), Outcome::two_births) << host;
  move_log_away(plant, 2);
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
}

TEST(ForeignDisk, OldOnesDoNotOutvoteARebuiltPlant) {
  Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
  plant.judged = false;
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  stop_plant(plant);
  plant.host(2).disk().replace(disk_of_a_younger_plant());
  plant.world.start_hosts();
  for (const bool force : {false, true}) ASSERT_FALSE(plant.world.resume(0, force, 5s));
  for (const std::uint32_t host : {0, 1}) move_log_away(plant, host);
  ASSERT_FALSE(plant.world.resume(0));
  ASSERT_TRUE(plant.world.resume(0, true));
  EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 111U);
}

TEST(ForeignDisk, WithNoMajorityNotEvenAForcedResumeChooses) {
  for (const std::uint32_t hosts : {2, 3}) {
    Scenario plant({.hosts = hosts, .clients = 0});
    plant.judged = false;
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
    black_out(plant);
    plant.host(1).disk().replace(disk_of_a_younger_plant());
    for (const std::uint32_t host : {0, 1}) plant.host(host).start();
    EXPECT_FALSE(plant.world.resume(0, true, 5s)) << hosts;
    move_log_away(plant, 1);
    ASSERT_TRUE(plant.world.resume(0, true));
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U) << hosts;
  }
}

/// Hosts 0 and 1 of five.
void cut_off_with_the_field(Scenario& plant) {
  plant.judged = false;
  for (const std::uint32_t other : {2, 3, 4}) {
    plant.world.cut(plant.world.between_host_and_field(other), 10s);
    for (const std::uint32_t copy : {0, 1}) {
      plant.world.cut(plant.world.between_hosts(copy, other), 10s);
    }
  }
  plant.world.run_for(1s);
}

// journal/bugs/outdated-field-drops-outputs.md
TEST(KnownBugSupersededPair, ItDrivesTheCouplersThatItKeptThoughItConfirmsNoWrite) {
  Scenario plant({.hosts = 5, .clients = 0});
  cut_off_with_the_field(plant);
  ASSERT_TRUE(plant.world.resume(0, true));
  plant.world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(plant.machine().safe()), "safe()");
}

TEST(SupersededPair, ItIsReplacedOnlyIfItsCouplersAreDeclaredOff) {
  Scenario plant({.hosts = 5, .clients = 0});
  cut_off_with_the_field(plant);
  const auto force = [](replica::Request& request) {
    request.kind = replica::Request::Kind::restart;
    request.force = true;
  };
  ASSERT_EQ(plant.world.call(2, {0, force, 3s}), Outcome::silent_couplers);
  ASSERT_TRUE(plant.world.resume(0, true));
  const Call write{0,
                   [](replica::Request& request) {
                     request.kind = replica::Request::Kind::write;
                     request.id = 7;
                     wire::append_patch(request.bytes, {.offset = 64, .bytes = Bytes(1)});
                   },
                   1s};
  EXPECT_EQ(plant.world.call(0, write), Outcome::not_saved);
  // The operator was wrong, and nothing can tell the pair or its couplers so until the cut heals.
  const wire::Epoch replaced = plant.host(0).status(0).epoch;
  EXPECT_TRUE(plant.machine().driven());
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 5, replica::RunCommand::stop), Outcome::done);
  plant.world.run_for(12s);
  EXPECT_TRUE(plant.stays_safe());
  for (const std::uint32_t copy : {0, 1}) EXPECT_NE(plant.host(copy).status(0).epoch, replaced);
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 5, replica::RunCommand::start), Outcome::done);
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_TRUE(plant.machine().driven());
}

TEST(ThawedPrimary, ItOverwritesNoLaterState) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario plant({.hosts = 3, .standbys = 2, .period = 100ms, .clients = 0}, seed);
    plant.world.excuse_deadlines();
    plant.host(2).crash();
    plant.world.run_for(2s + plant.draw_length(1));
    plant.host(0).freeze(10s);
    plant.world.cut(plant.world.around(bit(0)), 10s);
    plant.world.run_for(1s);
    plant.host(2).start();
    ASSERT_TRUE(plant.becomes_healthy());
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
    plant.host(1).crash();
    plant.host(1).disk().replace({});
    plant.host(2).crash();
    plant.machine().reboot();
    plant.host(2).start();
    plant.world.run_for(12s);
    plant.host(1).start();
    ASSERT_TRUE(plant.world.resume(0));
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U) << seed;
  }
}

TEST(ForgetfulDisk, CyclesRiseThoughTheDisksWereFullAndTheCalendarsGoBack) {
  Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
  plant.judged = false;
  plant.world.run_for(1s);
  for (const std::uint32_t host : {0, 1}) plant.host(host).disk().fill();
  plant.world.run_for(5s);
  const wire::Cycle reached = plant.world.status(0).cycle;
  for (const std::uint32_t host : {0, 1}) {
    plant.host(host).crash();
    plant.host(host).mend();
    plant.host(host).set_calendar_back(5s);
  }
  plant.machine().reboot();
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.resume(0));
  EXPECT_GT(plant.world.status(0).cycle, reached);
}

/// Resumes twice and loses power, also at the couplers. The first `disks` go back to before those
/// resumes, and another follows. Returns the cycle that had been reached.
wire::Cycle resume_after_forgetting_two(Scenario& plant, std::uint32_t disks) {
  plant.judged = false;
  plant.world.run_for(1s);
  EXPECT_FALSE(has_bit(plant.world.status(0).members, 2));
  const Disk::Contents old = plant.host(0).disk().contents();
  for (int resume = 0; resume < 2; ++resume) {
    black_out(plant);
    plant.world.start_hosts();
    EXPECT_TRUE(plant.world.resume(0));
    plant.world.run_for(1s);
  }
  const wire::Cycle reached = plant.world.status(0).cycle;
  black_out(plant);
  plant.machine().reboot();
  for (std::uint32_t host = 0; host < disks; ++host) plant.host(host).disk().replace(old);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.world.resume(0));
  return reached;
}

TEST(ForgetfulDisk, CyclesRiseThoughTheOnlyStateIsFromBeforeTwoResumes) {
  Scenario plant({.hosts = 3, .clients = 0});
  const wire::Cycle reached = resume_after_forgetting_two(plant, 2);
  EXPECT_GT(plant.world.status(0).cycle, reached);
}

TEST(ForgetfulDisk, CyclesRiseThoughEveryDiskHasForgottenTwoResumes) {
  Scenario plant({.hosts = 3, .clients = 0});
  const wire::Cycle reached = resume_after_forgetting_two(plant, 3);
  EXPECT_GT(plant.world.status(0).cycle, reached);
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(KnownBugCycles, RiseThoughTheDisksAndTheCalendarWentBack) {
  Scenario plant({.hosts = 3, .clients = 0});
  plant.judged = false;
  plant.world.run_for(1s);
  const Disk::Contents old = plant.host(0).disk().contents();
  plant.world.run_for(10s);
  black_out(plant);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.resume(0));
  plant.world.run_for(1s);
  const wire::Cycle reached = plant.world.status(0).cycle;
  black_out(plant);
  plant.machine().reboot();
  for (const std::uint32_t host : {0, 1, 2}) {
    plant.host(host).disk().replace(old);
    plant.host(host).set_calendar_back(10s);
  }
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.resume(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(plant.world.status(0).cycle, reached), "reached");
}

/// Host 0 runs it out of the reach of the others, which have restarted.
void part_from_primary(Scenario& plant) {
  plant.world.excuse_deadlines();
  plant.host(1).crash();
  plant.host(2).crash();
  plant.world.run_for(1s);
  plant.world.cut(plant.world.around(bit(0)), 12s);
  plant.world.start_hosts();
  plant.world.run_for(2s);
}

Outcome force_resume_at(Scenario& plant, std::uint32_t host) {
  const auto restart = [](replica::Request& request) {
    request.kind = replica::Request::Kind::restart;
    request.force = true;
  };
  return plant.world.call(host, {0, restart, 3s});
}

TEST(FailedResume, ForWantOfADiskItLeavesTheRunThatItWouldHaveReplaced) {
  for (const std::uint32_t full : {1, 2}) {
    Scenario plant({.hosts = 3, .clients = 0});
    part_from_primary(plant);
    plant.host(full).disk().fill();
    EXPECT_THAT((std::array{force_resume_at(plant, 1), force_resume_at(plant, 2)}),
                testing::Contains(Outcome::too_few_disks));
    plant.world.run_for(12s);
    EXPECT_TRUE(plant.machine().driven()) << full;
  }
}

TEST(FailedResume, ItSucceedsOnceTheDiskIsMended) {
  Scenario plant({.hosts = 3, .clients = 0});
  part_from_primary(plant);
  plant.host(2).disk().fill();
  ASSERT_FALSE(plant.world.resume(0, true, {}));
  plant.host(2).mend();
  EXPECT_TRUE(plant.world.resume(0, true));
}

// journal/bugs/kb2-old-run-after-forced-resume.md
TEST(FailedResume, OneThatEndsTheOldRunIsNeverSaidToBeRefused) {
  int ended = 0;
  for (std::uint64_t datagrams = 1; datagrams <= 60 && ended < 3; ++datagrams) {
    Scenario plant({.hosts = 3, .clients = 0});
    plant.judged = false;
    part_from_primary(plant);
    plant.host(1).freeze_after(datagrams, 4s);
    const Outcome outcome = force_resume_at(plant, 1);
    if (outcome == Outcome::done) break;
    plant.world.run_for(12s);
    if (plant.world.primary(0)) continue;
    ++ended;
    EXPECT_EQ(outcome, Outcome::timed_out) << datagrams;
  }
  EXPECT_GT(ended, 0);
}

TEST(FailedResume, TheNextOneIsStillRefusedForTwoEmptiedDisks) {
  int failures = 0;
  for (std::uint64_t datagrams = 1; datagrams <= 60; ++datagrams) {
    Scenario plant({.hosts = 3, .standbys = 2, .clients = 0});
    plant.judged = false;
    plant.world.run_for(1s);
    plant.host(2).crash();
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
    black_out(plant);
    for (const std::uint32_t host : {0, 1}) plant.host(host).disk().replace({});
    plant.world.start_hosts();
    plant.world.run_for(1s);
    plant.host(2).crash_after(datagrams);
    if (force_resume_at(plant, 2) == Outcome::done) break;
    ++failures;
    black_out(plant);
    plant.world.start_hosts();
    plant.world.run_for(1s);
    const Call restart{0, [](auto& request) { request.kind = replica::Request::Kind::restart; },
                       3s};
    EXPECT_EQ(plant.world.call(2, restart), Outcome::state_on_lost_disks) << datagrams;
  }
  EXPECT_GT(failures, 0);
}

TEST(FailedResume, WhereverItsHostDiesNoConfirmedWriteIsLost) {
  int failures = 0;
  for (std::uint64_t datagrams = 1; datagrams <= 60; ++datagrams) {
    Scenario plant({.hosts = 3, .clients = 0});
    plant.judged = false;
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
    part_from_primary(plant);
    plant.host(1).crash_after(datagrams);
    if (plant.world.resume(0, true, {})) break;
    ++failures;
    plant.world.run_for(12s);
    plant.world.start_hosts();
    plant.world.run_for(2s);
    ASSERT_TRUE(plant.world.primary(0) || plant.world.resume(0)) << datagrams;
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U) << datagrams;
  }
  EXPECT_GT(failures, 0);
}

TEST(PassedOverState, AForcedResumeSetsItAside) {
  Scenario plant({.hosts = 5, .clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  plant.host(0).crash();
  plant.host(1).crash();
  ASSERT_TRUE(plant.world.resume(0, true));
  plant.world.start_hosts();
  ASSERT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 10s));
  plant.world.run_for(1s);
  EXPECT_EQ(plant.host(0).disk().states_set_aside(), 1);
  EXPECT_EQ(plant.host(2).disk().states_set_aside(), 0);
}

}  // namespace
}  // namespace vplc::sim
