// A running controller gains and loses seats. docs/internals/membership.md has the rules.
#include <numeric>

#include "outage.hpp"
#include "reseater.hpp"
#include "stock_line.hpp"

namespace vplc::sim {
namespace {

using Hosts = Reseater::Hosts;

/// VPLC_SEEDS makes a longer campaign of the random tests.
std::uint64_t seeds(std::uint64_t usual) {
  const char* given = std::getenv("VPLC_SEEDS");
  return given != nullptr ? std::stoull(given) : usual;
}

struct Site : Trial {
  Site(const Shape& given, const Hosts& founders, std::uint64_t seed = 1)
      : Trial(given, small_plant(given, seed)), reseater(world, founders) {
    start();
  }
  ~Site() {
    finish();
    if (is_rebuilt) return;
    EXPECT_THAT(world.auditor().failures(), testing::IsEmpty())
        << "seed " << world.setup().seed << ": " << story();
  }

  void crash(const Hosts& hosts) {
    for (const std::uint32_t host : hosts) world.host(host).crash();
  }
  /// The couplers forget their epochs.
  void cut_power() {
    for (std::uint32_t host = 0; host < world.host_count(); ++host) world.host(host).crash();
    for (const bool on : {false, true}) {
      for (std::uint32_t each = 0; each < shape.machines() * shape.couplers; ++each)
        world.machine(0).set_power(each, on);
    }
  }
  void start_only(const Hosts& hosts) {
    for (const std::uint32_t host : hosts) world.host(host).start();
  }
  bool becomes_healthy() {
    run_periods(4);
    return world.run_until([&] { return world.all_healthy(); }, 5s);
  }
  void write(std::uint32_t value) {
    // The primary may be just changing places.
    const auto is_done = [&] { return write_tag(world, 0, "BatchTarget", value) == Outcome::done; };
    EXPECT_TRUE(world.run_until(is_done, 1s));
  }
  auto value() { return read_tag(world, 0, "BatchTarget"); }
  Outcome resume_at(std::uint32_t host, bool force) {
    const auto prepare = [&](replica::Request& request) {
      request.kind = replica::Request::Kind::restart;
      request.force = force;
    };
    return world.call(host, {0, prepare, 3s, {}});
  }
  Hosts draw_hosts(std::size_t fewest, std::size_t most) {
    Hosts hosts(world.host_count());
    std::iota(hosts.begin(), hosts.end(), 0);
    for (std::size_t at = 0; at < hosts.size(); ++at)
      std::swap(hosts[at], hosts[at + world.random().below(hosts.size() - at)]);
    hosts.resize(fewest + world.random().below(most - fewest + 1));
    return hosts;
  }

  Reseater reseater;
  /// Its cycles have begun again, which the auditor knows nothing of.
  bool is_rebuilt = false;
};

Shape shape_for(std::uint64_t seed) {
  return {.hosts = 8,
          .standbys = seed % 2 == 0 ? 1U : 2U,
          .period = 10ms,
          .clients = 1,
          .stop_on_standby_loss = seed % 6 == 5,
          .coordinator = seed % 3 == 0,
          .coordinators_standbys = seed % 2 == 0 ? 1U : 2U};
}

constexpr Shape kQuiet{.hosts = 8, .standbys = 2, .period = 10ms, .clients = 0};

TEST(Members, ChangeWithNoLateOrDegradedScan) {
  for (std::uint64_t seed = 1; seed <= seeds(12); ++seed) {
    Site site(shape_for(seed), {0, 1, 2}, seed);
    site.demand_deadlines();
    site.demand_every_cycle();
    const std::uint64_t claims = site.world.auditor().count(Milestone::claimed);
    const std::uint64_t flagged = site.world.auditor().flagged_outputs();
    for (int move = 0; move < 3; ++move) {
      ASSERT_TRUE(site.reseater.move_to(site.draw_hosts(3, 6))) << "seed " << seed;
      ASSERT_TRUE(site.world.run_until([&] { return site.world.all_complete(); }, 5s)) << seed;
    }
    EXPECT_EQ(site.world.auditor().count(Milestone::claimed), claims) << "seed " << seed;
    EXPECT_EQ(site.world.auditor().flagged_outputs(), flagged) << "seed " << seed;
    site.drain_clients();
    site.count_pulses();
  }
}

TEST(Members, ChangeOverALongRoundTrip) {
  for (const Duration latency : {28ms, 45ms}) {
    Site site({.hosts = 4, .standbys = 2, .period = 1s, .latency = latency, .clients = 0},
              {0, 1, 2});
    EXPECT_TRUE(site.reseater.move_to({0, 1, 2, 3}, 60s)) << to_ms(latency);
  }
}

TEST(Members, OutliveAnyOneFaultAtAnyStep) {
  for (std::uint64_t seed = 1; seed <= seeds(60); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(shape_for(seed), seed % 5 < 3 ? Hosts{0, 1, 2} : Hosts{0, 1, 2, 3, 4}, seed);
    World& world = site.world;
    site.demand_deadlines();
    const Hosts goal = site.draw_hosts(3, 6);
    site.reseater.set_out_for(goal);
    site.run_periods(20 + 100 * world.random().fraction());
    const std::vector<std::uint32_t>& seats = world.layout()->controllers[0].seats;
    const std::uint32_t victim = world.random().chance(0.4)
                                     ? world.primary(0).value_or(0)
                                     : seats[world.random().below(seats.size())];
    const Duration length = site.draw_length(400);
    const std::uint64_t kind = world.random().below(3);
    site.tell(testing::PrintToString(std::tuple(kind, victim, to_ms(length), goal)));
    if (kind == 0) world.host(victim).crash();
    if (kind == 1) world.host(victim).freeze(length);
    if (kind == 2) world.cut(world.around(bit(victim)), length);
    world.run_for(length);
    world.start_hosts();
    ASSERT_TRUE(site.reseater.move_to(goal));
    EXPECT_TRUE(site.becomes_healthy());
    site.drain_clients();
    site.count_pulses();
  }
}

TEST(Members, KeepBothStandbysWhileTheyMove) {
  for (std::uint64_t seed = 1; seed <= seeds(30); ++seed) {
    Site site(kQuiet, {0, 1, 2, 3, 4}, seed);
    site.reseater.set_out_for(site.draw_hosts(3, 4));
    // One standby goes a few round trips before the next is paired.
    int periods_with_one = 0;
    const auto has_arrived = [&] {
      const bool has_two = site.world.status(0).second_standby != wire::kNoSeat;
      periods_with_one = has_two ? 0 : periods_with_one + 1;
      return periods_with_one > 2 || (site.world.primary(0) && site.reseater.has_arrived());
    };
    ASSERT_TRUE(site.world.run_until(has_arrived, 20s));
    EXPECT_LE(periods_with_one, 2) << "seed " << seed;
  }
}

TEST(Members, KeepEveryWriteThroughAPowerCutAtAnyStep) {
  for (std::uint64_t seed = 1; seed <= seeds(30); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Shape shape = shape_for(seed);
    shape.clients = 0;
    Site site(shape, {0, 1, 2}, seed);
    World& world = site.world;
    world.excuse_deadlines();
    const Hosts goal = site.draw_hosts(2, 6);
    site.reseater.set_out_for(goal);
    site.run_periods(20 + 80 * world.random().fraction());
    site.write(7);
    site.run_periods(5 * world.random().fraction());
    const bool is_clean = seed % 4 == 0;
    ASSERT_TRUE(!is_clean || world.stop_cleanly());
    site.cut_power();
    world.start_hosts();
    if (!is_clean) {
      world.run_for(2s);
      ASSERT_TRUE(world.resume(0));
    }
    ASSERT_TRUE(site.reseater.move_to(goal));
    EXPECT_EQ(site.value(), 7);
    EXPECT_FALSE(world.status(0).halts.by_operator);
  }
}

TEST(Members, StartByThemselvesAfterAShutdownAtAnyStep) {
  for (std::uint64_t seed = 1; seed <= seeds(12); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Shape shape = shape_for(3 * seed);
    shape.clients = 0;
    Site site(shape, {0, 1, 2}, seed);
    site.world.excuse_deadlines();
    site.reseater.set_out_for(site.draw_hosts(2, 6));
    site.run_periods(20 + 80 * site.world.random().fraction());
    stop_at(site, std::vector<Duration>(shape.hosts));
    site.world.start_hosts();
    ASSERT_TRUE(site.becomes_healthy());
  }
}

TEST(Members, LoseNoWriteToASilentHostAndAnOldDiskAtAnyStep) {
  for (std::uint64_t seed = 1; seed <= seeds(30); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Shape shape = shape_for(seed);
    shape.clients = 0;
    shape.stop_on_standby_loss = false;
    Site site(shape, seed % 4 < 2 ? Hosts{0, 1, 2, 3} : Hosts{0, 1, 2, 3, 4}, seed);
    World& world = site.world;
    world.excuse_deadlines();
    site.write(1);
    site.reseater.set_out_for(site.draw_hosts(3, 6));
    site.run_periods(60 * world.random().fraction());
    const std::uint32_t silent = world.primary(0).value_or(0);
    const std::uint32_t old = world.standby(0).value_or((silent + 1) % 4);
    const Disk::Contents copy = world.host(old).disk().contents();
    for (std::uint32_t host = 0; host < shape.hosts; ++host) {
      if (host != silent && host != old && world.random().chance(0.5)) world.host(host).crash();
    }
    site.run_periods(60 * world.random().fraction());
    const bool is_confirmed = write_tag(world, 0, "BatchTarget", 2) == Outcome::done;
    site.cut_power();
    world.host(old).disk().replace(copy);
    for (std::uint32_t host = 0; host < shape.hosts; ++host) {
      if (host != silent) world.host(host).start();
    }
    world.run_for(2s);
    world.auditor().permit_loss(0);
    for (std::uint32_t host = 0; host < shape.hosts; ++host) {
      if (host == silent || site.resume_at(host, false) != Outcome::done) continue;
      site.run_periods(10);
      EXPECT_TRUE(!is_confirmed || site.value() == 2);
    }
  }
}

TEST(Members, AreShownAsChangingUntilTheyAreThoseOfTheLayout) {
  Site site({.hosts = 6, .standbys = 2, .period = 400ms, .clients = 0}, {0, 1, 2, 3, 4, 5});
  World& world = site.world;
  site.crash({3, 4, 5});
  site.reseater.set_out_for({0, 1, 2});
  const auto changes = [&] {
    return world.status(0).seats_changing || world.status(0).seats_to_change;
  };
  ASSERT_TRUE(world.run_until(changes, 20s));
  ASSERT_TRUE(world.run_until([&] { return !changes(); }, 60s));
  EXPECT_EQ(world.status(0).counted, 0b111);
}

TEST(Members, FormerOnesStartNothingFromTheirOldDisksAndLayouts) {
  Site site(kQuiet, {0, 1, 2});
  World& world = site.world;
  world.excuse_deadlines();
  const Layout first = world.layout();
  site.write(1);
  ASSERT_TRUE(world.stop_cleanly());
  const auto ended = world.host(0).disk().contents();
  world.start_hosts();
  ASSERT_TRUE(site.becomes_healthy());
  ASSERT_TRUE(site.reseater.move_to({3, 4, 5}));
  site.write(2);
  site.cut_power();

  site.reseater.uninformed = 0b111;
  world.host(0).disk().replace(ended);
  for (const std::uint32_t host : {0, 1, 2}) world.host(host).adopt(first);
  site.start_only({0, 1, 2});
  world.run_for(10s);
  for (const std::uint32_t host : {0, 1, 2}) {
    for (const bool force : {false, true}) EXPECT_NE(site.resume_at(host, force), Outcome::done);
  }
  EXPECT_FALSE(world.primary(0));

  world.start_hosts();
  world.run_for(2s);
  ASSERT_TRUE(world.resume(0));
  EXPECT_EQ(site.value(), 2);
}

/// Voters know an heir only by its seat's number. So a former host may get their promise, but it
/// cannot hold the scans that they have applied since.
TEST(Members, AFormerOneDoesNotPassForTheHeirThatHasItsNumber) {
  std::uint64_t claims = 0;
  for (std::uint64_t seed = 1; seed <= seeds(12); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(kQuiet, {0, 1, 2, 3, 4}, seed);
    World& world = site.world;
    const auto host_at = [&](replica::SeatIndex seat) {
      return world.layout()->controllers[0].host_at(seat);
    };
    const std::uint32_t deposed = world.primary(0).value();
    const replica::SeatIndex number =
        seed % 2 == 0 ? world.status(0).standby : world.status(0).second_standby;
    const std::uint32_t former = host_at(number).value();
    site.reseater.uninformed = bit(deposed) | bit(former);
    Hosts others;
    for (std::uint32_t host = 0; host < world.host_count(); ++host) {
      if (has_bit(site.reseater.uninformed, host)) continue;
      others.push_back(host);
      world.cut(world.between_hosts(host, deposed), 1h);
      world.cut(world.between_hosts(host, former), 1h);
    }
    world.cut(world.between_host_and_field(deposed), 1h);
    const Duration back_at = world.now() + 20s;
    world.cut(world.between_host_and_field(former), 20s);
    while (host_at(number).value_or(former) == former) {
      std::rotate(others.begin(), others.begin() + 1, others.end());
      ASSERT_TRUE(site.reseater.move_to({others.begin(), others.begin() + 3}));
    }
    site.write(4711);
    ASSERT_LT(world.now(), back_at - 1s);
    world.run_for(back_at - world.now() - 200ms);
    const bool has_copy = world.host(former).status(0).role == replica::Role::standby;
    claims += has_copy ? 1 : 0;
    site.crash({world.primary(0).value()});
    // A takeover's commit names the newcomer as heir, and the first frame would clear that.
    const std::uint64_t commits = world.auditor().count(Milestone::promised);
    while (world.auditor().count(Milestone::promised) == commits && world.now() < back_at)
      world.run_for(5us);
    world.run_for(15us);
    for (const std::uint32_t host : others) {
      if (world.host(host).up()) world.host(host).freeze(500ms);
    }
    world.run_for(back_at - world.now());
    site.crash({deposed});
    const auto has_won = [&] {
      return world.host(former).status(0).role == replica::Role::primary;
    };
    EXPECT_FALSE(world.run_until(has_won, 1s));
    EXPECT_EQ(site.value(), 4711);
  }
  EXPECT_GT(claims, 0) << "no former host had a copy left to claim with";
}

TEST(Members, OneThatComesBackDoesNotStandInForTheOnlyDisk) {
  Site site(kQuiet, {0, 1});
  World& world = site.world;
  world.excuse_deadlines();
  site.write(1);
  ASSERT_TRUE(site.reseater.move_to({0}));
  site.write(2);
  site.reseater.set_out_for({0, 1});
  ASSERT_TRUE(world.run_until([&] { return std::popcount(world.status(0).counted) == 2; }, 5s));
  world.run_for(kQuiet.period);
  site.cut_power();
  world.host(0).disk().replace({});
  world.start_hosts();
  world.run_for(2s);
  EXPECT_EQ(site.resume_at(1, false), Outcome::state_on_lost_disks);
}

TEST(Members, FoundersStartNothingFromBadDisksWithoutThoseThatCameLater) {
  enum class Bad : std::uint8_t { put_back, formatted, emptied };
  for (const bool restarts : {false, true}) {
    for (const Hosts& founders : {Hosts{0}, Hosts{0, 1}}) {
      for (const Bad bad : {Bad::put_back, Bad::formatted, Bad::emptied}) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(restarts, founders, int(bad))));
        Shape shape = kQuiet;
        shape.restarts_unasked = restarts;
        Site site(shape, {0, 1});
        World& world = site.world;
        world.excuse_deadlines();
        ASSERT_TRUE(site.reseater.move_to(founders));
        site.write(1);
        ASSERT_TRUE(world.stop_cleanly());
        const Disk::Contents ended = world.host(0).disk().contents();
        world.start_hosts();
        ASSERT_TRUE(world.run_until([&] { return world.primary(0).has_value(); }, 5s));
        site.run_periods(20);
        // The second founder misses the growth.
        if (founders.size() > 1) site.crash({1});
        ASSERT_TRUE(site.reseater.move_to({0, 1, 2}));
        site.run_periods(100);
        site.write(2);
        site.cut_power();
        world.host(0).disk().replace(bad == Bad::put_back    ? ended
                                     : bad == Bad::formatted ? world.host(7).disk().contents()
                                                             : std::nullopt);
        site.start_only(founders);
        world.run_for(10s);
        for (const std::uint32_t host : founders)
          EXPECT_NE(site.resume_at(host, false), Outcome::done);
        EXPECT_FALSE(world.primary(0));

        world.start_hosts();
        world.run_for(2s);
        ASSERT_TRUE(world.primary(0) || world.resume(0));
        site.run_periods(10);
        EXPECT_EQ(site.value(), 2);
      }
    }
  }
}

TEST(Members, OneOrTwoStartWithoutANewcomerOnlyByForce) {
  Site site(kQuiet, {0, 1});
  World& world = site.world;
  world.excuse_deadlines();
  ASSERT_TRUE(site.reseater.move_to({0}));
  site.crash({2});
  EXPECT_FALSE(site.reseater.move_to({0, 2}, 1s));
  site.write(5);
  ASSERT_TRUE(world.stop_cleanly());
  site.start_only({0});
  world.run_for(6s);
  EXPECT_EQ(world.host(0).status(0).awaited, 0b100);
  EXPECT_EQ(site.resume_at(0, false), Outcome::state_on_silent_host);
  ASSERT_EQ(site.resume_at(0, true), Outcome::done);
  site.run_periods(10);
  EXPECT_EQ(site.value(), 5);
  EXPECT_TRUE(world.status(0).halts.by_operator);
}

TEST(Members, ThoseOfADiskFromBeforeARebuildDisturbNothing) {
  for (const bool runs_meanwhile : {true, false}) {
    SCOPED_TRACE(runs_meanwhile);
    Site site(kQuiet, {0, 1, 2});
    World& world = site.world;
    world.excuse_deadlines();
    const Disk::Contents formatted = world.host(7).disk().contents();
    ASSERT_TRUE(site.reseater.move_to({0, 1, 2, 3}));
    ASSERT_TRUE(site.reseater.move_to({1, 2, 0}));
    const Disk::Contents old = world.host(0).disk().contents();
    ASSERT_TRUE(site.reseater.move_to({0, 4, 5}));
    site.cut_power();
    for (std::uint32_t host = 0; host < world.host_count(); ++host)
      world.host(host).disk().replace(formatted);
    site.is_rebuilt = true;
    world.start_hosts();
    ASSERT_TRUE(site.becomes_healthy());
    world.run_for(2s);
    site.write(2);
    runs_meanwhile ? site.crash({0}) : site.cut_power();
    world.run_for(2s);
    world.host(0).disk().replace(old);
    world.start_hosts();
    world.run_for(5s);
    ASSERT_TRUE(runs_meanwhile || world.resume(0));
    EXPECT_TRUE(world.run_until([&] { return world.all_complete(); }, 10s));
    EXPECT_EQ(site.value(), 2);
  }
}

TEST(Members, NewcomersWithSlowDisksAreNoLostDisksAfterAPowerCut) {
  Site site(kQuiet, {0, 1, 2});
  World& world = site.world;
  world.excuse_deadlines();
  site.write(3);
  for (const std::uint32_t host : {3, 4}) {
    world.host(host).crash();
    world.host(host).disk().replace({});
    world.host(host).disk().set_delay(20s);
    world.host(host).start();
  }
  ASSERT_TRUE(site.reseater.move_to({0, 1, 2, 3, 4}, 200s));
  site.cut_power();
  for (const std::uint32_t host : {3, 4}) world.host(host).disk().mend();
  world.start_hosts();
  world.run_for(2s);
  for (const std::uint32_t host : {3, 4}) EXPECT_FALSE(world.host(host).status(0).has_lost_memory);
}

TEST(Members, OneThatHasMissedAMoveIsNoWorseThanOneThatIsOff) {
  for (std::uint64_t seed = 1; seed <= seeds(8); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Shape shape = kQuiet;
    shape.coordinator = seed % 2 == 0;
    shape.coordinators_standbys = 2;
    Site site(shape, {0, 1, 2}, seed);
    World& world = site.world;
    world.excuse_deadlines();
    site.crash({2});
    site.reseater.uninformed = bit(2);
    ASSERT_TRUE(site.reseater.move_to(seed % 4 != 3 ? Hosts{0, 2, 3, 4} : Hosts{0, 2, 3}));
    site.start_only({2});
    world.run_for(3s);
    const wire::Epoch epoch = world.status(0).epoch;
    world.run_for(1s);
    EXPECT_EQ(world.status(0).epoch, epoch);
    EXPECT_EQ(world.status(0).state, replica::RunState::protected_);
    site.crash({world.primary(0).value()});
    EXPECT_TRUE(world.run_until([&] { return world.primary(0).has_value(); }, 2s));
  }
}

TEST(Members, DeadOnesAreReplacedOrDroppedDownToThree) {
  for (const bool has_couplers : {true, false}) {
    Shape shape = kQuiet;
    shape.coordinator = !has_couplers;
    shape.clients = 1;
    Site site(shape, {0, 1, 2, 3, 4, 5});
    site.demand_deadlines();
    Hosts alive{0, 1, 2, 3, 4, 5, 6, 7};
    while (alive.size() > 3) {
      const std::uint32_t victim = site.world.primary(0).value();
      site.crash({victim});
      std::erase(alive, victim);
      ASSERT_TRUE(site.becomes_healthy()) << alive.size();
      Hosts goal = alive;
      goal.resize(std::min<std::size_t>(goal.size(), 6));
      ASSERT_TRUE(site.reseater.move_to(goal)) << alive.size();
      ASSERT_TRUE(site.world.run_until([&] { return site.world.all_complete(); }, 20s));
    }
    site.drain_clients();
  }
}

TEST(Members, AnyNumberLeadsToAnyOther) {
  for (std::uint64_t seed = 1; seed <= seeds(12); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Shape shape = shape_for(seed);
    shape.stop_on_standby_loss = false;
    shape.clients = 0;
    Site site(shape, {0, 1, 2}, seed);
    site.demand_deadlines();
    for (std::uint32_t move = 0; move < 6; ++move) {
      ASSERT_TRUE(site.reseater.move_to(site.draw_hosts(1, move % 2 == 0 ? 2 : kMaxSeats)));
      site.run_periods(10);
      site.write(move);
    }
    EXPECT_EQ(site.world.auditor().count(Milestone::took_over), 0);
  }
}

TEST(Members, AMinorityChangesNothing) {
  Site site(kQuiet, {0, 1, 2, 3, 4});
  site.world.excuse_deadlines();
  site.crash({2, 3, 4});
  EXPECT_FALSE(site.reseater.move_to({0, 1, 5, 6, 7}, 10s));
  EXPECT_EQ(site.world.status(0).counted, 0b11111);
  site.start_only({2});
  EXPECT_TRUE(site.reseater.move_to({0, 1, 5, 6, 7}));
}

TEST(Members, AHostThatIsNotUpYetDoesNotCount) {
  Site site(kQuiet, {0, 1, 2});
  World& world = site.world;
  world.excuse_deadlines();
  site.crash({3, 4, 5, 6, 7});
  EXPECT_FALSE(site.reseater.move_to({0, 1, 2, 3, 4, 5}, 2s));
  site.write(5);
  ASSERT_TRUE(world.stop_cleanly());
  site.start_only({0, 1, 2});
  ASSERT_TRUE(site.becomes_healthy());
  EXPECT_EQ(site.value(), 5);
  world.start_hosts();
  EXPECT_TRUE(site.reseater.move_to({0, 1, 2, 3, 4, 5}));
}

TEST(Members, AStepIsTakenBackIfTheNewcomerDies) {
  Site site(kQuiet, {0, 1, 2});
  World& world = site.world;
  site.crash({2});
  site.reseater.set_out_for({0, 1, 2, 3});
  ASSERT_TRUE(world.run_until([&] { return world.host(3).status(0).birth != 0; }, 5s));
  world.host(3).disk().set_delay(100s);
  ASSERT_TRUE(world.run_until([&] { return world.status(0).counted == 0b1111; }, 5s));
  site.crash({3});
  EXPECT_TRUE(world.run_until(
      [&] { return world.status(0).counted == 0b111 && !world.status(0).seats_changing; }, 10s));
}

/// It begins on the first three of seven hosts.
struct StockSite {
  explicit StockSite(std::uint64_t seed)
      : line(stock::setup_of(seed, stock::kPeriod * 3 / 2, {}, 7), [this](World& world) {
          reseater.emplace(world, Hosts{0, 1, 2});
        }) {}

  std::optional<Reseater> reseater;
  stock::Line line;
};

TEST(Members, StockDevicesOutliveAnyOneDeathAtAnyStep) {
  const std::array<Hosts, 4> goals{{{0, 1, 2, 3}, {3, 4, 5}, {6, 0, 4, 5}, {1, 3, 2}}};
  for (std::uint64_t seed = 1; seed <= seeds(40); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    StockSite site(seed);
    World& world = site.line.world;
    ASSERT_TRUE(site.reseater->move_to(goals[world.random().below(goals.size())]));
    const Hosts& goal = goals[world.random().below(goals.size())];
    site.reseater->set_out_for(goal);
    world.run_for(between(world.random(), {}, 1s));
    const std::vector<std::uint32_t>& seats = world.layout()->controllers[0].seats;
    world.host(seats[world.random().below(seats.size())]).crash();
    world.run_for(between(world.random(), 100ms, 1s));
    world.start_hosts();
    ASSERT_TRUE(site.reseater->move_to(goal));
    EXPECT_LE(site.line.longest_gap(), 3);
    EXPECT_EQ(site.line.motor_starts(), 1);
  }
}

TEST(Members, StockDevicesGoToOneHostAndBack) {
  for (std::uint64_t seed = 1; seed <= seeds(12); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    StockSite site(seed);
    World& world = site.line.world;
    ASSERT_TRUE(site.reseater->move_to({static_cast<std::uint32_t>(seed % 4)}));
    world.run_for(1s);
    ASSERT_TRUE(site.reseater->move_to({0, 1, 2, 3}));
    world.run_for(1s);
    world.host(world.primary(0).value()).crash();
    world.run_for(1s);
    EXPECT_LE(site.line.longest_gap(), 3);
    EXPECT_EQ(site.line.motor_starts(), 1);
  }
}

TEST(Members, ASpareProtectsStockDevicesAfterADeath) {
  for (std::uint64_t seed = 1; seed <= seeds(12); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    StockSite site(seed);
    World& world = site.line.world;
    ASSERT_TRUE(site.reseater->move_to({0, 1, 2, 3}));
    world.run_for(1s);
    world.host(seed % 4).crash();
    world.run_for(2s);
    EXPECT_EQ(world.status(0).state, RunState::protected_);
    world.host((seed + 1 + seed / 4 % 3) % 4).crash();
    world.run_for(1s);
    EXPECT_LE(site.line.longest_gap(), 3);
  }
}

}  // namespace
}  // namespace vplc::sim
