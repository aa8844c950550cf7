// Starts and resumes while one of a controller's hosts does not answer.
#include "sim/outage.hpp"

namespace vplc::sim {
namespace {

using replica::RunCommand;

Shape plant_of(std::uint32_t hosts, bool restarts = false, std::uint32_t standbys = 1) {
  return {.hosts = hosts,
          .standbys = standbys,
          .period = 10ms,
          .clients = 0,
          .restarts_unasked = restarts};
}

/// With fewer than five hosts, only this lets a resume do without one.
Shape trusted(Shape shape) {
  shape.trusts_disks = shape.hosts < 5;
  return shape;
}

/// A restart does without a host if disks are trusted, or else beside couplers that stayed on.
void lose_power(Scenario& plant) {
  if (plant.shape.trusts_disks) return black_out(plant);
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).crash();
  plant.world.run_for(100ms);
}

void write(Scenario& plant, std::uint32_t value, RunCommand command = {}) {
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", value, command), Outcome::done);
}

void start_all_but(Scenario& plant, std::uint64_t absent) {
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
    if (!has_bit(absent, host)) plant.host(host).start();
  }
}

bool runs_within(Scenario& plant, Duration limit) {
  return plant.world.run_until([&] { return plant.machine().driven(); }, limit);
}

bool has_no_run(Scenario& plant) {
  return !plant.world.run_until([&] { return plant.world.primary(0).has_value(); }, 30s);
}

TEST(AbsentHost, ARestartKeepsEveryWriteWhicheverItIs) {
  for (const std::uint32_t hosts : {3, 4, 5, 6}) {
    for (const std::uint32_t standbys : {1, 2}) {
      for (std::uint32_t absent = 0; absent < hosts; ++absent) {
        SCOPED_TRACE(testing::Message() << hosts << " " << standbys << " " << absent);
        Scenario plant(trusted(plant_of(hosts, true, standbys)), 1 + absent);
        plant.world.run_for(2s);
        write(plant, 222);
        lose_power(plant);
        start_all_but(plant, bit(absent));
        ASSERT_TRUE(runs_within(plant, 5s));
        EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
        plant.world.run_for(1s);
        write(plant, 333);
        plant.host(absent).start();
        EXPECT_TRUE(plant.becomes_healthy());
        EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 333U);
      }
    }
  }
}

TEST(AbsentHost, AnotherMayBeAbsentAtEachRestart) {
  for (const std::uint32_t hosts : {3, 5}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      SCOPED_TRACE(testing::Message() << hosts << " hosts, seed " << seed);
      Scenario plant(trusted(plant_of(hosts, true)), seed);
      for (std::uint32_t round = 1; round <= 4; ++round) {
        plant.world.run_for(1s);
        write(plant, round);
        lose_power(plant);
        start_all_but(plant, bit(plant.world.random().below(hosts)));
        ASSERT_TRUE(runs_within(plant, 5s)) << round;
        ASSERT_EQ(read_tag(plant.world, 0, "BatchTarget"), round);
      }
    }
  }
}

TEST(AbsentHost, AConfirmedStopStands) {
  for (const std::uint32_t absent : {0, 1, 2}) {
    Scenario plant(trusted(plant_of(3, true)));
    write(plant, 222, RunCommand::stop);
    black_out(plant);
    start_all_but(plant, bit(absent));
    EXPECT_FALSE(runs_within(plant, 10s));
    EXPECT_TRUE(plant.world.status(0).halts.by_operator);
  }
}

TEST(AbsentHost, APlainResumeKeepsEveryWriteAndBeginsStopped) {
  for (const std::uint32_t absent : {0, 1, 2}) {
    Scenario plant(trusted(plant_of(3)));
    write(plant, 222);
    black_out(plant);
    start_all_but(plant, bit(absent));
    EXPECT_TRUE(has_no_run(plant));
    const Call resume{0, [](auto& request) { request.kind = replica::Request::Kind::restart; }, 3s};
    plant.judged = false;
    EXPECT_TRUE(plant.world.call((absent + 1) % 3, resume) == Outcome::done ||
                plant.world.call((absent + 2) % 3, resume) == Outcome::done);
    EXPECT_TRUE(plant.stays_safe());
    EXPECT_TRUE(plant.world.status(0).halts.by_operator);
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  }
}

TEST(AbsentHost, NoSecondMayBeAbsentOrHaveABadDisk) {
  enum class Second : std::uint8_t { absent, emptied, put_back };
  for (const Second second : {Second::absent, Second::emptied, Second::put_back}) {
    Scenario plant(plant_of(6, true));
    plant.world.run_for(2s);
    const Disk::Contents old = plant.host(1).disk().contents();
    write(plant, 222);
    black_out(plant);
    if (second == Second::emptied) plant.host(1).disk().replace({});
    if (second == Second::put_back) plant.host(1).disk().replace(old);
    start_all_but(plant, second == Second::absent ? 0b11 : 0b01);
    EXPECT_TRUE(has_no_run(plant));
    EXPECT_FALSE(plant.world.resume(0));
  }
}

TEST(AbsentHost, ARunThatGoesOnThereIsLeftAlone) {
  for (const Duration period : {10ms, 500ms}) {
    Shape shape = trusted(plant_of(3, true));
    shape.period = period;
    Scenario plant(shape);
    write(plant, 222);
    for (const std::uint32_t host : {1, 2}) {
      plant.host(host).crash();
      plant.world.cut(plant.world.between_hosts(0, host), 1h);
    }
    plant.run_periods(4);
    start_all_but(plant, bit(0));
    const Call resume{0, [](auto& request) { request.kind = replica::Request::Kind::restart; }, 3s};
    plant.world.run_for(100ms);
    EXPECT_EQ(plant.world.call(1, resume), Outcome::state_on_silent_host);
    EXPECT_FALSE(plant.world.run_until([&] { return plant.machine().safe(); }, 30s));
    EXPECT_EQ(plant.world.primary(0), 0U);
  }
}

TEST(AbsentHost, ARestartWaitsForTheOneThatTheOthersLeftRunning) {
  for (const std::uint32_t last : {0, 1, 2}) {
    Scenario plant(trusted(plant_of(3, true, 2)));
    write(plant, 222);
    for (const std::uint32_t step : {1, 2}) {
      Host& host = plant.host((last + step) % 3);
      for (const auto presence : {replica::Presence::shutting_down, replica::Presence::departing}) {
        host.set_presence(presence);
        plant.world.run_for(1s);
      }
      host.stop();
    }
    plant.world.run_for(10s);
    stop_plant(plant);
    start_all_but(plant, bit(last));
    EXPECT_TRUE(has_no_run(plant));
    plant.host(last).start();
    EXPECT_TRUE(runs_within(plant, 2s));
    EXPECT_EQ(plant.world.status(0).lost_scans, 0U);
  }
}

TEST(AbsentHost, ItMayBootAtAnyMomentOfTheStart) {
  for (const auto& [is_clean, standbys] : {std::pair(false, 1U), {true, 1U}, {true, 2U}}) {
    for (std::uint64_t seed = 1; seed <= 60; ++seed) {
      Scenario plant(is_clean ? plant_of(3, false, standbys) : trusted(plant_of(3, true)), seed);
      write(plant, 222);
      if (is_clean) {
        ASSERT_TRUE(plant.world.stop_cleanly());
      } else {
        black_out(plant);
      }
      const std::uint32_t late = seed % 3;
      start_all_but(plant, bit(late));
      const auto begins = [&] { return plant.world.primary(0).has_value(); };
      plant.world.run_until(begins, 3s + plant.draw_length(90));
      plant.host(late).start();
      ASSERT_TRUE(runs_within(plant, 5s)) << is_clean << " " << seed;
      ASSERT_TRUE(plant.becomes_healthy());
      EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
    }
  }
}

TEST(AbsentHost, ACleanStartOfThreeGoesOnIfTheCouplersStayedOnOrDisksAreTrusted) {
  for (const auto& [trusts, standbys] : {std::pair(false, 1U), {false, 2U}, {true, 1U}}) {
    for (const std::uint32_t absent : {0, 1, 2}) {
      Scenario plant(trusts ? trusted(plant_of(3)) : plant_of(3, false, standbys));
      write(plant, 222);
      ASSERT_TRUE(plant.world.stop_cleanly());
      if (trusts) plant.machine().reboot();
      start_all_but(plant, bit(absent));
      ASSERT_TRUE(runs_within(plant, 5s)) << trusts << standbys << absent;
      EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
      EXPECT_EQ(plant.world.status(0).lost_scans, 0U);
      EXPECT_FALSE(plant.world.status(0).unattended);
    }
  }
}

TEST(AbsentHost, AnOldDiskBesideItStartsNoEarlierRun) {
  for (const auto& [couplers_stay_on, standbys] :
       {std::pair(false, 1U), {true, 1U}, {false, 2U}, {true, 2U}}) {
    Scenario plant(plant_of(3, standbys == 2, standbys));
    plant.world.excuse_deadlines();
    ASSERT_TRUE(plant.world.stop_cleanly());
    const Disk::Contents old = plant.host(1).disk().contents();
    start_all_but(plant, bit(0));
    ASSERT_TRUE(runs_within(plant, 5s));
    plant.world.run_for(200ms);
    write(plant, 222, RunCommand::stop);
    ASSERT_TRUE(plant.world.stop_cleanly());
    if (!couplers_stay_on) plant.machine().reboot();
    plant.host(1).disk().replace(old);
    start_all_but(plant, bit(2));
    EXPECT_TRUE(has_no_run(plant));
    EXPECT_FALSE(plant.world.resume(0));
    plant.host(2).start();
    plant.world.run_for(3s);
    if (!plant.world.primary(0)) plant.world.resume(0);
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  }
}

TEST(AbsentHost, NorDoesItIfTheThirdDiskAndTheCouplersMissedTheLaterRun) {
  Scenario plant(plant_of(3, false, 2));
  World& world = plant.world;
  plant.judged = false;
  ASSERT_TRUE(world.stop_cleanly());
  const Disk::Contents old = plant.host(1).disk().contents();
  for (const std::uint32_t host : {0, 1, 2}) world.cut(world.between_host_and_field(host), 6s);
  plant.host(2).disk().set_delay(1h);
  world.start_hosts();
  world.run_for(3s);
  const bool is_confirmed = write_tag(world, 0, "BatchTarget", 222) == Outcome::done;
  for (const std::uint32_t host : {0, 1, 2}) plant.host(host).crash();
  world.run_for(3s);
  plant.host(2).disk().mend();
  plant.host(1).disk().replace(old);
  start_all_but(plant, bit(0));
  EXPECT_TRUE(!is_confirmed || has_no_run(plant));
}

TEST(AbsentHost, ASlowThirdDiskHoldsUpNoCleanStartWhileACouplerAnswers) {
  Scenario plant(plant_of(3, false, 2));
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.host(2).disk().set_delay(1h);
  plant.world.start_hosts();
  EXPECT_TRUE(runs_within(plant, 500ms));
}

TEST(AbsentHost, AHoldNeedsAllThreeWhileCouplersMayVouchForACleanEnd) {
  for (const bool have_rebooted : {false, true}) {
    Scenario plant(plant_of(3, false, 2));
    plant.world.excuse_deadlines();
    ASSERT_TRUE(plant.world.stop_cleanly());
    if (have_rebooted) plant.machine().reboot();
    start_all_but(plant, bit(0));
    plant.world.run_for(1s);
    std::optional<bool> needs_all;
    plant.world.call(1, {0, [](auto& request) { request.kind = replica::Request::Kind::hold; }, 1s,
                         [&](Outcome, const auto& request) { needs_all = request.lacks_receipt; }});
    EXPECT_EQ(needs_all, !have_rebooted);
  }
}

/// Only hosts 0 and 1 have a write, and the disk of 1 then goes back to when the others failed.
TEST(AbsentHost, AnOldDiskBesideItLosesNoConfirmedWrite) {
  for (const std::uint32_t hosts : {3, 4, 5, 6}) {
    for (const bool restarts : {false, true}) {
      for (const bool third_is_up : {false, true}) {
        SCOPED_TRACE(testing::Message() << hosts << " " << restarts << " " << third_is_up);
        Scenario plant(plant_of(hosts, restarts));
        World& world = plant.world;
        world.excuse_deadlines();
        world.run_for(2s);
        const Disk::Contents old = plant.host(1).disk().contents();
        for (std::uint32_t host = 2; host < hosts; ++host)
          third_is_up ? plant.host(host).disk().set_delay(1h) : plant.host(host).crash();
        const bool is_confirmed = write_tag(world, 0, "BatchTarget", 222) == Outcome::done;
        EXPECT_EQ(is_confirmed, hosts < 5);
        black_out(plant);
        for (std::uint32_t host = 2; host < hosts; ++host) plant.host(host).disk().mend();
        plant.host(1).disk().replace(old);
        start_all_but(plant, bit(0));
        if (!is_confirmed) continue;
        EXPECT_TRUE(has_no_run(plant));
        EXPECT_FALSE(world.resume(0));
        plant.host(0).start();
        world.run_for(3s);
        if (!world.primary(0)) world.resume(0);
        EXPECT_EQ(read_tag(world, 0, "BatchTarget"), 222U);
      }
    }
  }
}

TEST(AbsentHost, AWriteIsConfirmedOnceASlowThirdDiskKnowsOfIt) {
  Scenario plant(plant_of(6));
  for (std::uint32_t host = 3; host < 6; ++host) plant.host(host).crash();
  plant.host(2).disk().set_delay(800ms);
  for (std::uint32_t value = 1; value <= 5; ++value) write(plant, value);
}

TEST(AbsentHost, ARestartWaitsForItIfTheOthersWentOneByOne) {
  Scenario plant(plant_of(6, true));
  plant.world.excuse_deadlines();
  for (std::uint32_t host = 5; host > 0; --host) {
    plant.host(host).crash();
    plant.world.run_for(4s);
  }
  const auto produced = read_tag(plant.world, 0, "Produced");
  plant.world.run_for(2s);
  black_out(plant);
  start_all_but(plant, bit(0));
  EXPECT_TRUE(has_no_run(plant));
  plant.host(0).start();
  plant.world.run_for(3s);
  EXPECT_GE(read_tag(plant.world, 0, "Produced"), produced);
}

/// With its couplers off, it runs for a second beside a dead host.
void lose_a_host_with_no_couplers(Scenario& plant, std::uint32_t dead) {
  plant.world.excuse_deadlines();
  for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, false);
  plant.world.run_for(1s);
  plant.host(dead).crash();
  plant.world.run_for(1s);
  write(plant, 5);
}

void stop_in_order(Scenario& plant, std::uint32_t host) {
  plant.host(host).set_presence(replica::Presence::departing);
  plant.world.run_for(1s);
  plant.host(host).stop();
  plant.world.run_for(1s);
}

TEST(AbsentHost, EachOfTheOthersMayRestartWithNoCouplerToVouchIfDisksAreTrusted) {
  for (const std::uint32_t dead : {0, 1, 2}) {
    for (const std::uint32_t first : {1, 2}) {
      Scenario plant(trusted({.standbys = 2, .clients = 0}));
      lose_a_host_with_no_couplers(plant, dead);
      for (const std::uint32_t step : {first, 3 - first, first, first}) {
        stop_in_order(plant, (dead + step) % 3);
        plant.host((dead + step) % 3).start();
        plant.world.run_for(4s);
        ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 6), Outcome::done)
            << dead << " " << first << " " << step;
      }
    }
  }
}

TEST(AbsentHost, NoneCatchesUpFromItsOwnDiskIfThatIsEmptyOrNotTrusted) {
  for (const bool is_emptied : {false, true}) {
    Scenario plant({.standbys = 2, .clients = 0, .trusts_disks = is_emptied});
    lose_a_host_with_no_couplers(plant, 2);
    for (int restarts = 0; restarts < 2; ++restarts) {
      stop_in_order(plant, 1);
      if (restarts == 0 && is_emptied) plant.host(1).disk().replace({});
      plant.host(1).start();
      plant.world.run_for(4s);
      EXPECT_NE(write_tag(plant.world, 0, "BatchTarget", 6), Outcome::done) << is_emptied;
    }
  }
}

}  // namespace
}  // namespace vplc::sim
