// Other seats know how far a disk had come, so that a resume sees it if that has gone back.
#include "lab/sim/describe.hpp"
#include "sim/outage.hpp"
#include "sim/settings_change.hpp"

namespace vplc::sim {
namespace {

using replica::StopDoubt;

struct Confirmation {
  Duration took{};
  bool lacks_receipt = false;
};

Confirmation confirm_a_write(Scenario& plant) {
  Confirmation result;
  const Duration began = plant.world.now();
  const Call write{0,
                   [&](replica::Request& request) {
                     request.kind = replica::Request::Kind::write;
                     request.id = plant.world.random().next() | 1;
                   },
                   3s,
                   [&](Outcome /*outcome*/, const auto& request) {
                     result = {plant.world.now() - began, request.lacks_receipt};
                   }};
  EXPECT_EQ(plant.world.call(*plant.world.primary(0), write), Outcome::done);
  return result;
}

/// Boots every host, and gives a plain resume.
StopDoubt resume(Scenario& plant, bool starts = false) {
  plant.world.start_hosts();
  plant.world.run_for(2s);
  std::optional<StopDoubt> doubt;
  const Call call{0,
                  [&](replica::Request& request) {
                    request.kind = replica::Request::Kind::restart;
                    request.starts = starts;
                  },
                  3s,
                  [&](Outcome outcome, const auto& request) {
                    if (outcome == Outcome::done) doubt = request.doubt;
                  }};
  for (std::uint32_t host = 0; host < plant.shape.hosts && !doubt; ++host)
    plant.world.call(host, call);
  EXPECT_TRUE(doubt);
  return doubt.value_or(StopDoubt::none);
}

/// Leaves only the last host, for so long.
void leave_alone(Scenario& plant, Duration length) {
  plant.judged = false;
  for (std::uint32_t host = 0; host + 1 < plant.shape.hosts; ++host) {
    plant.world.run_for(1s);
    plant.host(host).crash();
  }
  plant.world.run_for(length);
}

void stop(Scenario& plant) {
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, replica::RunCommand::stop), Outcome::done);
}

TEST(Receipts, ASpareSeatKnowsThatBothDisksOfAWriteHaveGoneBack) {
  for (const Duration spares_delay : {4ms, 100ms}) {
    for (const std::uint32_t hosts : {3, 4, 6}) {
      Scenario plant({.hosts = hosts, .period = 10ms, .clients = 0});
      plant.judged = false;
      plant.world.run_for(1s);
      ASSERT_EQ(plant.world.status(0).members, bit(1));
      for (std::uint32_t spare = 2; spare < hosts; ++spare)
        plant.host(spare).disk().set_delay(spares_delay);
      ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 111), Outcome::done);
      const std::array old{plant.host(0).disk().contents(), plant.host(1).disk().contents()};
      ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
      black_out(plant);
      for (const std::uint32_t host : {0, 1}) plant.host(host).disk().replace(old[host]);
      plant.world.start_hosts();
      EXPECT_FALSE(plant.world.resume(0));
      EXPECT_TRUE(plant.world.resume(0, true));
    }
  }
}

TEST(Receipts, ALostOneIsSentAgain) {
  Scenario plant({.hosts = 3, .period = 2s, .clients = 0});
  plant.judged = false;
  int answers = 0;
  plant.world.network().impair(
      {.affects =
           [&](const Packet& packet) {
             const bool is_answer = describe(packet.datagram).find("kept") != std::string::npos;
             return is_answer && ++answers <= 2;
           },
       .loss = 1});
  EXPECT_FALSE(confirm_a_write(plant).lacks_receipt);
  EXPECT_GT(answers, 2);
}

TEST(Receipts, AThirdHostThatIsAwayDelaysOneWriteAndEachAnswerSaysSo) {
  for (const auto& [standbys, hangs] : {std::pair{1U, false}, {1U, true}, {2U, false}}) {
    Scenario plant({.hosts = 3, .standbys = standbys, .period = 10ms, .clients = 0});
    plant.world.run_for(1s);
    EXPECT_FALSE(confirm_a_write(plant).lacks_receipt);
    hangs ? plant.host(2).disk().set_delay(5s) : plant.host(2).crash();
    plant.world.run_for(1s);
    for (const Duration limit : {hangs ? 350ms : 100ms, 30ms, 30ms}) {
      const Confirmation write = confirm_a_write(plant);
      EXPECT_TRUE(write.lacks_receipt);
      EXPECT_LT(write.took, limit);
    }
    hangs ? plant.host(2).disk().mend() : plant.host(2).start();
    plant.world.run_for(8s);
    EXPECT_FALSE(confirm_a_write(plant).lacks_receipt);
  }
}

TEST(Receipts, TwoHostsMissNoThird) {
  Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
  EXPECT_FALSE(confirm_a_write(plant).lacks_receipt);
}

TEST(Receipts, AResumeSeesThatTheLastHostsDiskHasGoneBack) {
  Scenario plant({.hosts = 3, .standbys = 2, .period = 10ms, .clients = 0});
  plant.world.run_for(1s);
  const Disk::Contents old = plant.host(2).disk().contents();
  plant.world.run_for(3s);
  leave_alone(plant, 1s);
  black_out(plant);
  plant.host(2).disk().replace(old);
  EXPECT_EQ(resume(plant), StopDoubt::missing_disk);
  EXPECT_TRUE(plant.stays_safe());
}

TEST(Receipts, AShorterPeriodHidesNoStaleDisk) {
  for (const Duration since_change : {1s, 3s}) {
    for (const bool loses_spare : {false, true}) {
      const Shape shape{.hosts = 4, .standbys = 1, .period = 1s, .clients = 0};
      Scenario plant(shape, with_period(small_plant(shape, 1), 20ms));
      plant.judged = false;
      plant.world.run_for(10s);
      if (loses_spare) plant.host(3).crash();
      plant.world.run_for(15s);
      ASSERT_TRUE(Change(plant.world).make());
      plant.world.run_for(since_change);
      black_out(plant);
      EXPECT_EQ(resume(plant), loses_spare ? StopDoubt::one_disk : StopDoubt::none);
    }
  }
}

TEST(StopOnOneDisk, ItOutlivesACopyFromAfterTheOthersWentDown) {
  for (const std::uint32_t hosts : {2, 3, 4}) {
    Scenario plant({.hosts = hosts, .period = 10ms, .clients = 0});
    leave_alone(plant, 800ms);
    Disk& disk = plant.host(hosts - 1).disk();
    const Disk::Contents old = disk.contents();
    stop(plant);
    black_out(plant);
    disk.replace(old);
    EXPECT_EQ(resume(plant), StopDoubt::one_disk) << hosts;
    EXPECT_TRUE(plant.stays_safe());
    EXPECT_TRUE(plant.world.status(0).halts.by_operator);
  }
}

/// Stops the controller on the last host, and resumes it with that host's disk put back.
void expect_stop_to_outlive(Scenario& plant, const Disk::Contents& old) {
  plant.world.run_for(5s + plant.periods(5));
  stop(plant);
  black_out(plant);
  plant.host(plant.shape.hosts - 1).disk().replace(old);
  EXPECT_NE(resume(plant), StopDoubt::none) << "seed " << plant.world.setup().seed;
  EXPECT_TRUE(plant.stays_safe());
}

TEST(StopOnOneDisk, ItOutlivesAnEarlierCopyWhateverThePeriod) {
  for (const Duration period : {100ms, 300ms, 1000ms}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      Scenario plant({.hosts = 2, .period = period, .clients = 0}, seed);
      plant.judged = false;
      plant.world.run_for(3s + plant.periods(30 + 2 * seed) + seed * 100ms);
      const Disk::Contents old = plant.host(1).disk().contents();
      plant.world.run_for(6s);
      plant.host(0).crash();
      expect_stop_to_outlive(plant, old);
    }
  }
}

TEST(StopOnOneDisk, ItOutlivesACopyThatNoReceiptNames) {
  for (const bool was_down : {false, true}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      Scenario plant({.hosts = 3, .period = 10ms, .clients = 0}, seed);
      plant.judged = false;
      plant.world.run_for(2s);
      const Disk::Contents old = plant.host(2).disk().contents();
      if (was_down) plant.host(2).crash();
      plant.world.run_for(6s + seed * 100ms);
      if (was_down) plant.host(2).start();
      plant.host(0).crash();
      plant.world.run_for(seed * 300ms);
      plant.host(1).crash();
      expect_stop_to_outlive(plant, old);
    }
  }
}

TEST(StopOnOneDisk, ItOutlivesACopyFromBeforeTheRun) {
  Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
  plant.judged = false;
  stop_plant(plant);
  const Disk::Contents old = plant.host(1).disk().contents();
  plant.world.run_for(60s);
  plant.world.start_hosts();
  ASSERT_TRUE(plant.becomes_healthy());
  plant.world.run_for(200ms);
  plant.host(0).crash();
  expect_stop_to_outlive(plant, old);
}

TEST(SoundDisks, NorDoesAPowerCutJustAfterAResume) {
  for (const Duration period : {10ms, 1000ms}) {
    for (const Duration after : {0ms, 100ms, 700ms, 2000ms, 7000ms}) {
      Scenario plant({.hosts = 4, .period = period, .clients = 0});
      plant.judged = false;
      plant.world.run_for(8s);
      for (int round = 0; round < 2; ++round) {
        black_out(plant);
        EXPECT_EQ(resume(plant), StopDoubt::none) << to_ms(period) << " " << to_ms(after);
        plant.world.run_for(after);
      }
    }
  }
}

TEST(StaggeredPowerCut, AControllerThatMayRestartRunsOnlyIfItCannotHaveLostAStop) {
  for (const bool is_trusted : {false, true}) {
    for (const bool is_stopped : {false, true}) {
      for (const std::uint32_t hosts : {1, 2, 3, 4}) {
        Shape shape{.hosts = hosts, .period = 10ms, .clients = 0, .restarts_unasked = true};
        shape.trusts_disks = is_trusted;
        Scenario plant(shape);
        leave_alone(plant, 5s);
        if (is_stopped) stop(plant);
        black_out(plant);
        plant.world.start_hosts();
        const bool stays = is_stopped || (hosts > 1 && !is_trusted);
        EXPECT_EQ(plant.stays_safe(), stays) << hosts;
        EXPECT_EQ(plant.world.status(0).halts.by_operator, stays) << hosts;
      }
    }
  }
}

TEST(StaggeredPowerCut, ADiskThatIsProvenOldStillKeepsItStopped) {
  // The other hosts' receipts show an early copy, and couplers that stayed on show a late one.
  for (const bool is_early : {false, true}) {
    Scenario plant(
        {.hosts = 3, .standbys = 2, .period = 10ms, .clients = 0, .restarts_unasked = true});
    Disk& disk = plant.host(2).disk();
    plant.world.run_for(1s);
    Disk::Contents old = disk.contents();
    plant.world.run_for(3s);
    leave_alone(plant, 2s);
    if (!is_early) old = disk.contents();
    plant.world.run_for(4s);
    stop(plant);
    is_early ? black_out(plant) : plant.host(2).crash();
    disk.replace(old);
    plant.world.start_hosts();
    EXPECT_TRUE(plant.stays_safe()) << is_early;
    EXPECT_TRUE(plant.world.status(0).halts.by_operator) << is_early;
  }
}

TEST(SoundDisks, APowerCutOfAllServersCastsNoDoubt) {
  std::uint64_t seed = 0;
  for (const std::uint32_t hosts : {1, 2, 3}) {
    for (const Duration period : {10ms, 1000ms, 5000ms}) {
      for (const Duration sync : {4ms, 300ms, 900ms}) {
        for (const bool couplers_stay_on : {false, true}) {
          Scenario plant({.hosts = hosts, .period = period, .clients = 0}, ++seed);
          plant.judged = false;
          for (std::uint32_t host = 0; host < hosts; ++host)
            plant.host(host).disk().set_delay(sync);
          plant.world.run_for(4s + plant.periods(3) + seed * 70ms);
          for (std::uint32_t host = 0; host < hosts; ++host) plant.host(host).crash();
          if (!couplers_stay_on) plant.machine().reboot();
          EXPECT_EQ(resume(plant), StopDoubt::none) << seed;
        }
      }
    }
  }
}

TEST(StopOnOneDisk, SoItDoesIfTheOtherDiskIsFull) {
  for (const std::uint32_t full : {0, 1}) {
    Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
    plant.judged = false;
    plant.world.run_for(1s);
    plant.host(full).disk().fill();
    plant.world.run_for(3s);
    black_out(plant);
    plant.host(full).disk().mend();
    EXPECT_EQ(resume(plant), StopDoubt::one_disk) << full;
  }
}

TEST(StopOnOneDisk, ServersThatDieMomentsApartCastNoDoubt) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario plant({.hosts = 2, .period = 10ms, .clients = 0}, seed);
    plant.world.run_for(seed * 50ms);
    leave_alone(plant, 450ms);
    black_out(plant);
    EXPECT_EQ(resume(plant), StopDoubt::none) << seed;
    EXPECT_FALSE(plant.stays_safe());
  }
}

TEST(StopOnOneDisk, ASecondDiskEndsTheDoubt) {
  Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
  leave_alone(plant, 2s);
  plant.host(0).start();
  ASSERT_TRUE(plant.becomes_healthy());
  plant.world.run_for(700ms);
  black_out(plant);
  EXPECT_EQ(resume(plant), StopDoubt::none);
}

TEST(StopOnOneDisk, AResumeThatStartsEndsTheDoubtButNoStop) {
  for (const bool is_stopped : {false, true}) {
    Scenario plant({.hosts = 2, .period = 10ms, .clients = 0});
    leave_alone(plant, 2s);
    if (is_stopped) stop(plant);
    black_out(plant);
    EXPECT_EQ(resume(plant, true), StopDoubt::one_disk);
    EXPECT_EQ(plant.stays_safe(), is_stopped);
  }
}

TEST(AllDisksGoBack, CouplersThatStayedOnKeepTheMachineStopped) {
  for (const std::uint32_t hosts : {1, 3}) {
    Scenario plant({.hosts = hosts, .period = 10ms, .clients = 0});
    plant.judged = false;
    plant.world.run_for(1s);
    std::vector<Disk::Contents> old;
    for (std::uint32_t host = 0; host < hosts; ++host)
      old.push_back(plant.host(host).disk().contents());
    plant.world.run_for(3s);
    stop(plant);
    for (std::uint32_t host = 0; host < hosts; ++host) {
      plant.host(host).crash();
      plant.host(host).disk().replace(old[host]);
    }
    EXPECT_EQ(resume(plant), StopDoubt::old_state);
    EXPECT_TRUE(plant.stays_safe());
  }
}

}  // namespace
}  // namespace vplc::sim
