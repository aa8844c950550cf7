// Three copies: host 0 owns the controller, host 1 is its first member and host 2 its second.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "lab/sim/moments.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::Presence;
using replica::Role;
using wire::Kind;
using wire::Sync;

Path both(const Path& one, const Path& other) {
  return [=](const Packet& packet) { return one(packet) && other(packet); };
}

Path any_datagram() {
  return [](const Packet&) { return true; };
}

Path record() {
  return carrying<Sync>([](const Sync& sync) { return sync.fragments > 0; });
}

Path with_sibling() {
  return carrying<Sync>([](const Sync& sync) { return sync.place.sibling != wire::kNoSeat; });
}

Shape with_two_standbys(Shape shape) {
  shape.standbys = 2;
  return shape;
}

class Trio : public Scenario {
 public:
  explicit Trio(const Shape& plant_shape = {.clients = 0}, std::uint64_t seed = 1)
      : Trio(with_two_standbys(plant_shape), small_plant(with_two_standbys(plant_shape), seed)) {}

  Trio(const Shape& plant_shape, Setup setup) : Scenario(plant_shape, std::move(setup)) {
    await_sent(carrying(Kind::answer));
    // The frames have been answered, and the next record has not left.
    run_periods(0.2);
  }

  void await_sent(Path path, std::uint32_t count = 1) {
    EXPECT_TRUE(world.run_until_sent(std::move(path), 3s, count));
  }
  void cut(Path path) { world.cut(std::move(path), 1h); }
  Path link(std::uint32_t from, std::uint32_t to) { return world.from_to(from, to); }
  Path link_to_coupler(std::uint32_t from, std::uint32_t coupler) {
    return both(world.from(from), [name = fmt::format("c1/{}", coupler)](const Packet& packet) {
      return packet.to->name == name;
    });
  }
  wire::Cycle cycle_at(std::uint32_t index) { return host(index).status(0).cycle; }
  wire::Cycle applied() { return world.auditor().last_applied(0); }
  std::uint64_t flagged() { return world.auditor().flagged_outputs(); }
  bool becomes_complete() {
    run_periods(4);
    return world.run_until([&] { return world.all_complete(); }, 1s);
  }
  bool goes_on() {
    const wire::Cycle before = applied();
    return world.run_until([&] { return applied() > before + 5 && machine().driven(); }, 1s);
  }
  int primaries() {
    int found = 0;
    for (std::uint32_t i = 0; i < shape.hosts; ++i)
      found += host(i).status(0).role == Role::primary;
    return found;
  }
};

// One fault, between any two datagrams.

TEST(Group, AKillOrAStallOfAnyCopyDegradesNoScan) {
  for (const auto release : kReleases) {
    for (std::uint32_t number = 0; number < 3 * 2 * 12; ++number) {
      SCOPED_TRACE(number);
      Trio plant({.hosts = 4, .tuning = {.release = release}});
      plant.await_sent(any_datagram(), 1 + number / 6);
      Host& victim = plant.host(number % 3);
      number / 3 % 2 == 0 ? victim.crash() : victim.freeze(plant.periods(10));
      plant.run_periods(10);
      EXPECT_TRUE(plant.becomes_complete());
      EXPECT_EQ(plant.flagged(), 0U);
      plant.demand_every_cycle();
    }
  }
}

TEST(Group, APrimaryThatWakesJustAfterAPledgeDegradesNoScan) {
  for (Duration stall = 1900us; stall < 2500us; stall += 5us) {
    SCOPED_TRACE(format_duration(stall));
    Trio plant(
        {.couplers = 40, .segment = 2, .latency = 40us, .clients = 0, .tuning = {.lead = 0}});
    plant.host(0).freeze(stall);
    plant.run_periods(10);
    EXPECT_EQ(plant.flagged(), 0U);
  }
}

TEST(Group, AMemberIsVotedOutOnlyAfterTenMilliseconds) {
  for (const std::uint32_t member : {1, 2}) {
    Trio plant;
    plant.host(member).freeze(9ms);
    plant.world.run_for(30ms);
    EXPECT_EQ(plant.count(Milestone::claimed), 0U);
    plant.host(member).freeze(20ms);
    plant.world.run_for(16ms);
    EXPECT_EQ(plant.count(Milestone::regrouped), 1U);
    EXPECT_TRUE(plant.becomes_complete());
    EXPECT_EQ(plant.flagged(), 0U);
  }
}

TEST(Group, StepsDownToTwoCopiesAndToOneAndBackUp) {
  Trio plant({.clients = 2});
  plant.host(0).crash();
  plant.run_periods(20);
  EXPECT_EQ(plant.flagged(), 0U);
  plant.host(1).crash();
  plant.run_periods(20);
  EXPECT_EQ(plant.world.status(0).state, RunState::degraded);
  EXPECT_GT(plant.flagged(), 0U);
  plant.world.start_hosts();
  EXPECT_TRUE(plant.becomes_complete());
  plant.count_pulses();
}

TEST(Group, APrimaryThatIsDeafForAboutAPeriodStillScansFreshInputs) {
  for (int hundredths = 100; hundredths < 220; ++hundredths) {
    SCOPED_TRACE(hundredths);
    Trio plant({.couplers = 31, .segment = 5, .clients = 0, .tuning = {.lead = 0}});
    plant.world.cut(plant.world.to(0), plant.periods(hundredths / 100.0));
    plant.run_periods(8);
    EXPECT_LE(plant.longest_gap(), 2);
  }
}

TEST(Group, APrimaryThatHearsAgainAmongTheAnswersToItsLastRepeatScansFreshInputs) {
  for (std::uint32_t number = 0; number < 14; ++number) {
    SCOPED_TRACE(number);
    const std::uint32_t lost = 1 + number % 7;
    const bool multicast = number >= 7;
    Trio plant({.couplers = 40,
                .segment = 5,
                .clients = 0,
                .tuning = {.lead = 0.7, .multicast = multicast}});
    plant.await_sent(both(plant.link(2, 0), carrying(Kind::ack)));
    plant.world.run_for(100us);
    plant.cut(plant.world.to(0));
    plant.await_sent(both(plant.world.from(0),
                          carrying<wire::Frame>([](const auto& frame) { return frame.repeat; })),
                     (multicast ? 2 : 8) + 8 + 1);
    plant.await_sent(both(plant.world.to(0), carrying(Kind::answer)), lost);
    plant.world.network().mend();
    plant.run_periods(8);
    EXPECT_LE(plant.longest_gap(), 2);
  }
}

TEST(Group, APrimaryWaitsForNoMemberThatDiesAmongItsFramesWhileTheOtherIsDead) {
  for (const int dead_for : {0, 2}) {
    SCOPED_TRACE(dead_for);
    Trio plant({.couplers = 5, .clients = 0, .tuning = {.lead = 0}});
    plant.host(2).crash();
    plant.run_periods(dead_for);
    plant.cut([from = plant.world.from(1), kept = plant.link_to_coupler(1, 0)](
                  const Packet& packet) { return from(packet) && !kept(packet); });
    plant.await_sent(plant.link_to_coupler(1, 0));
    plant.host(1).crash();
    plant.run_periods(30);
    EXPECT_EQ(plant.machine().trips(), 0U);
  }
}

TEST(Group, APrimaryThatWakesFromALongFreezeDoesNotSayThatItIsProtected) {
  Trio plant({.period = 100ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.cut(plant.world.around(bit(0)));
  plant.host(0).freeze(plant.periods(20));
  plant.run_periods(20.1);
  EXPECT_EQ(plant.host(0).status(0).role, Role::primary);
  EXPECT_NE(plant.host(0).status(0).state, RunState::protected_);
}

TEST(Group, AMemberThatIsCutFromTheFieldStopsSendingTheFrames) {
  Trio plant({.hosts = 4, .clients = 0});
  plant.cut(plant.world.between_host_and_field(1));
  plant.run_periods(300);
  const std::uint64_t repeats = plant.count(Milestone::resent);
  EXPECT_LT(repeats, 30U);
  plant.run_periods(300);
  EXPECT_EQ(plant.count(Milestone::resent), repeats);
  EXPECT_EQ(plant.flagged(), 0U);
}

TEST(Group, ASecondMemberIsPairedOnlyAfterTheFirstHasSpokenSinceItWasFound) {
  Trio plant({.hosts = 4, .period = 100ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(2).crash();
  plant.await_sent(both(plant.link(3, 0), carrying(Kind::ack)));
  plant.cut(plant.link(1, 0));
  EXPECT_FALSE(plant.world.run_until_sent(both(plant.link(0, 3), with_sibling()), 20ms));
}

// A second fault, between any two datagrams of what the first one began.

TEST(Group, AStallAndADeathLoseNoControllerWhereverTheSecondFalls) {
  for (std::uint32_t number = 0; number < 6 * 2 * 40; ++number) {
    SCOPED_TRACE(number);
    const std::uint32_t first = number % 3;
    const std::uint32_t second = (first + 1 + number / 3 % 2) % 3;
    const bool death_first = number / 6 % 2 == 0;
    Trio plant({.couplers = 2, .clients = number % 5 / 4});
    plant.world.excuse_deadlines();
    death_first ? plant.host(first).crash() : plant.host(first).freeze(40ms);
    plant.await_sent(carrying(first == 0 ? Kind::word : Kind::claim));
    plant.await_sent(any_datagram(), 1 + number / 12);
    death_first ? plant.host(second).freeze(40ms) : plant.host(second).crash();
    EXPECT_TRUE(plant.goes_on());
  }
}

TEST(Group, ADeathAnywhereInADrainCostsNoDeadline) {
  for (const std::uint32_t hosts : {3, 4}) {
    for (std::uint32_t number = 0; number < 3 * hosts * 24; ++number) {
      SCOPED_TRACE(fmt::format("{} hosts, {}", hosts, number));
      Trio plant({.hosts = hosts, .couplers = 1, .clients = 0});
      plant.host(number % 3).set_presence(Presence::draining);
      plant.await_sent(carrying(Kind::dismiss));
      plant.await_sent(any_datagram(), 1 + number / (3 * hosts));
      EXPECT_EQ(plant.flagged(), 0U);
      plant.host(number / 3 % hosts).crash();
      EXPECT_TRUE(plant.goes_on());
      plant.demand_every_cycle();
    }
  }
}

bool has_standby_after_a_drain_and_a_death(Duration apart) {
  Trio plant({.hosts = 3, .couplers = 1, .clients = 0});
  plant.host(2).set_presence(Presence::draining);
  plant.world.run_for(apart);
  plant.host(0).crash();
  plant.world.run_for(3s);
  EXPECT_EQ(plant.world.primary(0), 1U);
  return plant.world.standby(0).has_value();
}

TEST(Group, ADrainedHostTakesNoCopyAtTheNextTakeover) {
  EXPECT_FALSE(has_standby_after_a_drain_and_a_death(15s));
}

TEST(Group, ADrainedHostTakesNoCopyInTheSecondsAfterItsDrain) {
  for (const Duration apart : {300ms, 1000ms, 3000ms, 9000ms})
    EXPECT_FALSE(has_standby_after_a_drain_and_a_death(apart)) << to_ms(apart);
}

TEST(Group, ADeathWhileTheSecondMemberJoinsCostsNoDeadline) {
  for (std::uint32_t number = 0; number < 3 * 20; ++number) {
    SCOPED_TRACE(number);
    Trio plant({.hosts = 4, .couplers = 1, .clients = 0});
    plant.host(2).crash();
    plant.await_sent(with_sibling());
    if (number >= 3) plant.await_sent(any_datagram(), number / 3);
    plant.host(std::array{0, 1, 3}[number % 3]).crash();
    EXPECT_TRUE(plant.goes_on());
    plant.demand_every_cycle();
  }
}

// The rules, one at a time.

TEST(Group, AMajorityIsNotEnoughForAMemberWhoseSiblingMayBeAhead) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(plant.world.between_hosts(0, 2));
  plant.cut(plant.world.between_hosts(1, 2));
  plant.cut(plant.link_to_coupler(2, 0));
  for (const std::uint32_t coupler : {1, 2}) {
    for (const std::uint32_t from : {0, 1}) plant.cut(plant.link_to_coupler(from, coupler));
  }
  plant.run_periods(3);
  ASSERT_GT(plant.applied(), plant.cycle_at(2));
  ASSERT_GT(plant.count(Milestone::claimed), 0U);
  plant.run_periods(20);
  EXPECT_NE(plant.host(2).status(0).role, Role::primary);
}

TEST(Group, AMemberThatHasGivenUpStillPledgesToASiblingThatWasNotTold) {
  Trio plant({.hosts = 4, .clients = 0});
  plant.host(2).set_presence(Presence::draining);
  plant.await_sent(carrying(Kind::dismiss));
  plant.run_periods(0.01);
  plant.host(0).crash();
  plant.world.excuse_deadlines();
  plant.cut(plant.link_to_coupler(1, 0));
  plant.run_periods(2);
  EXPECT_EQ(plant.world.primary(0), 1U);
}

TEST(Group, AMajorityAndAPledgeAreEnough) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(plant.link_to_coupler(1, 0));
  plant.host(0).crash();
  plant.run_periods(1.2);
  EXPECT_EQ(plant.world.primary(0), 1U);
}

TEST(Group, AMemberThatHasPledgedTakesNoFurtherScanOfThatEpoch) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(plant.world.between_hosts(0, 1));
  plant.cut(carrying(Kind::claim));
  plant.world.cut(plant.link(0, 2), plant.periods(0.8));
  const wire::Cycle held = plant.cycle_at(2);
  plant.await_sent(carrying<wire::Word>([](const wire::Word& word) { return word.pledge; }));
  plant.world.network().mend();
  plant.cut(plant.world.between_hosts(0, 1));
  plant.cut(carrying(Kind::claim));
  plant.run_periods(2);
  EXPECT_EQ(plant.cycle_at(2), held);
  EXPECT_EQ(plant.applied(), held);
}

TEST(Group, AMemberThatIsAheadDoesNotPledge) {
  Trio plant;
  plant.world.cut(plant.link(0, 2), 8ms);
  // Its doubts go unanswered, so it claims.
  plant.cut(carrying<wire::Word>(
      [](const wire::Word& word) { return word.seat == 2 && word.claim == wire::Epoch::none; }));
  plant.cut(carrying(Kind::claim));
  plant.await_sent(both(plant.link(2, 1), carrying<wire::Word>([](const wire::Word& word) {
                          return word.claim != wire::Epoch::none;
                        })));
  EXPECT_TRUE(plant.goes_on());
  EXPECT_EQ(plant.count(Milestone::promised), 0U);
}

TEST(Group, AMemberThatKnowsOfNoSiblingIsWaitedFor) {
  for (const auto release : kReleases) {
    Trio plant({.hosts = 4, .clients = 0, .tuning = {.release = release}});
    plant.world.excuse_deadlines();
    plant.host(2).crash();
    plant.cut(both(plant.link(0, 1), with_sibling()));
    plant.await_sent(with_sibling());
    plant.cut(carrying(Kind::claim));
    plant.run_periods(3);
    ASSERT_GT(plant.cycle_at(3), plant.cycle_at(1));
    EXPECT_LE(plant.applied(), plant.cycle_at(1));
  }
}

TEST(Group, AMemberThatIsBeingDismissedReleasesNothingAlone) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(carrying(Kind::dismiss));
  plant.host(2).set_presence(Presence::draining);
  plant.await_sent(carrying(Kind::dismiss));
  plant.cut(carrying(Kind::claim));
  plant.host(1).freeze(plant.periods(4));
  plant.run_periods(3);
  ASSERT_GT(plant.cycle_at(2), plant.cycle_at(1));
  EXPECT_LE(plant.applied(), plant.cycle_at(1));
}

Setup in_racks_of_their_own(const Shape& shape) {
  Setup setup = small_plant(shape, 1);
  for (plant::Host& host : setup.plant.hosts) host.rack = host.name;
  return setup;
}

/// Its one coupler is off, so that only witnesses vote. It keeps both members.
class Witnessed : public Trio {
 public:
  static constexpr Shape kShape{.hosts = 5, .standbys = 2, .couplers = 1, .clients = 0};

  explicit Witnessed(Setup setup = in_racks_of_their_own(kShape), std::uint64_t witnesses = bit(3))
      : Trio(kShape, std::move(setup)) {
    world.excuse_deadlines();
    machine().set_power(0, false);
    world.run_for(60ms);
    EXPECT_EQ(world.status(0).members, bit(1) | bit(2));
    EXPECT_EQ(world.status(0).witnesses, witnesses);
  }

  /// Its host stays up, since it may become the witness.
  void lose_second_member() {
    host(2).crash();
    host(2).start();
    host(2).set_presence(Presence::draining);
  }

  /// The coupler returns, and replaces the witness in one of the next scans. Host 1 gets `scans`
  /// more records, the other member one fewer, and the primary dies. Host 1 then reaches only the
  /// coupler, and the other member only the witness.
  void part_members_after(std::uint32_t scans) {
    machine().set_power(0, true);
    await_sent(both(link(0, 1), record()), scans);
    for (const std::size_t member : Bits(world.status(0).members & ~bit(1))) {
      cut(world.between_hosts(0, member));
      cut(world.between_host_and_field(member));
    }
    for (const std::uint32_t other : {2, 3, 4}) cut(world.between_hosts(1, other));
    world.run_for(200us);
    host(0).crash();
    run_periods(15);
  }
};

TEST(Group, MembersOnEitherSideOfAChangeOfRosterDoNotBothWin) {
  for (std::uint32_t scans = 1; scans <= 6; ++scans) {
    Witnessed plant;
    plant.part_members_after(scans);
    EXPECT_EQ(plant.primaries(), 1) << scans;
  }
}

/// In three racks, three witnesses vote. The second member keeps two of them, a majority.
TEST(Group, NorDoTheyInThreeRacks) {
  for (std::uint32_t scans = 1; scans <= 6; ++scans) {
    Witnessed plant(small_plant(Witnessed::kShape, 1), bit(2) | bit(3) | bit(4));
    plant.part_members_after(scans);
    EXPECT_EQ(plant.primaries(), 1) << scans;
  }
}

TEST(Group, TheRosterDoesNotChangeUntilBothMembersKnowOfEachOther) {
  Witnessed rehearsal;
  rehearsal.lose_second_member();
  rehearsal.await_sent(with_sibling());
  // The coupler returns from 6 ms after that moment to 5.5 ms before it.
  for (int number = 0; number < 6 * 24; ++number) {
    Witnessed plant;
    plant.lose_second_member();
    plant.cut(both(plant.link(0, 1), carrying<Sync>([](const Sync& sync) {
                     return sync.fragments == 0 && sync.place.version != 0;
                   })));
    plant.world.run_for(rehearsal.world.now() + 6ms - 500us * (number / 6) - plant.world.now());
    plant.part_members_after(1 + number % 6);
    EXPECT_LE(plant.primaries(), 1) << number;
  }
}

TEST(Group, AClientSeesNoScanThatAMemberCouldStillUndo) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(carrying(Kind::frame));
  plant.host(2).freeze(8ms);
  const Duration asked = plant.world.now();
  plant.run_periods(0.5);
  EXPECT_TRUE(read_tag(plant.world, 0, "Digest"));
  EXPECT_GE(plant.world.now() - asked, 8ms);
}

TEST(Group, AWriteIsConfirmedByTheDiskOfEveryMemberThatIsInStep) {
  for (const std::uint32_t slow : {0, 1, 2}) {
    Trio plant;
    plant.host(slow).disk().set_delay(300ms);
    const Duration asked = plant.world.now();
    EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 7), Outcome::done);
    EXPECT_GE(plant.world.now() - asked, 100ms) << slow;
  }
}

TEST(Group, APrimaryThatVotesOutAMemberNamesTheOtherAsHeir) {
  for (const std::uint32_t silent : {1, 2}) {
    Trio plant;
    plant.host(silent).crash();
    plant.await_sent(carrying<wire::Claim>(
        [](const wire::Claim& claim) { return claim.step == wire::Step::commit; }));
    plant.world.run_for(10us);
    plant.host(0).crash();
    EXPECT_TRUE(plant.goes_on());
  }
}

TEST(Group, AMemberThatRescuesAfterItsPrimarysCommitNamesThatPrimary) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(plant.world.around(bit(2)));
  const auto commit_naming = [](wire::SeatIndex heir) {
    return carrying<wire::Claim>([=](const wire::Claim& claim) {
      return claim.step == wire::Step::commit && claim.heir == heir;
    });
  };
  plant.await_sent(commit_naming(1));
  plant.world.run_for(10us);
  plant.cut(plant.world.around(bit(0)));
  plant.await_sent(both(plant.world.from(1), commit_naming(0)));
}

TEST(Group, APrimaryDoesNotGiveUpToAMemberThatMayLackAReleasedScan) {
  Trio plant;
  plant.world.excuse_deadlines();
  plant.cut(plant.link(0, 2));
  plant.cut(plant.world.between_hosts(1, 2));
  plant.cut(plant.world.between_host_and_field(2));
  EXPECT_FALSE(
      plant.world.run_until_sent(both(plant.world.from(2), carrying(Kind::dismiss)), 50ms));
  EXPECT_EQ(plant.host(2).status(0).role, Role::candidate);
}

TEST(Group, APrimaryDoesNotGiveUpToAMemberThatKnowsOfNoSibling) {
  Trio plant({.hosts = 4, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(2).crash();
  plant.cut(both(plant.link(0, 1), with_sibling()));
  plant.await_sent(both(plant.link(0, 3), with_sibling()));
  plant.world.run_for(100us);
  for (const std::uint32_t host : {0, 1}) {
    plant.cut(plant.world.between_host_and_field(host));
    plant.cut(plant.world.between_hosts(host, 3));
  }
  // The primary's own requests would outbid it.
  plant.cut(both(plant.link(0, 1), carrying(Kind::dismiss)));
  plant.await_sent(both(plant.link(1, 0), carrying(Kind::dismiss)));
  plant.run_periods(20);
  EXPECT_EQ(plant.primaries(), 1);
  EXPECT_EQ(plant.world.primary(0), 3U);
}

TEST(Group, ThreeCopiesSettleWithoutAVoterWhenAllCouplersReboot) {
  for (std::uint32_t number = 0; number < 3 * 20; ++number) {
    SCOPED_TRACE(number);
    Trio plant;
    plant.world.excuse_deadlines();
    plant.world.cut(plant.world.around(bit(number % 3)), 30ms);
    plant.await_sent(carrying(Kind::claim), 1 + number / 3 % 4);
    plant.world.run_for(20us * (number / 12));
    plant.machine().reboot();
    plant.world.run_for(30ms);
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_healthy(); }, 2s));
  }
}

// Each of these stopped a line once.

TEST(Group, ACandidateNamesNoHeirThatLacksItsScan) {
  for (std::uint32_t datagrams = 1; datagrams < 20; ++datagrams) {
    SCOPED_TRACE(datagrams);
    Trio plant({.couplers = 2, .clients = 0});
    plant.world.excuse_deadlines();
    plant.host(0).freeze_after(1, 20ms);
    plant.await_sent(carrying(Kind::claim));
    plant.await_sent(any_datagram(), datagrams);
    plant.host(1).crash();
    EXPECT_TRUE(plant.goes_on());
  }
}

TEST(Group, APrimaryThatWakesInTheMiddleOfAClaimDegradesNoScan) {
  for (Duration stall = 1ms; stall < 1600us; stall += 5us) {
    Trio plant;
    plant.host(0).freeze(stall);
    plant.run_periods(5);
    EXPECT_EQ(plant.flagged(), 0U) << to_ms(stall);
  }
}

TEST(Group, AKillWhileAllCouplersAreOffStopsNothing) {
  for (std::uint32_t number = 0; number < 3 * 10; ++number) {
    SCOPED_TRACE(number);
    Trio plant({.couplers = 1, .clients = 0});
    plant.world.excuse_deadlines();
    plant.machine().set_power(0, false);
    const std::uint32_t round = number / 3;
    plant.run_periods(2.5 + 2 * round);
    plant.host(number % 3).crash();
    plant.run_periods(10);
    plant.machine().set_power(0, true);
    EXPECT_TRUE(plant.goes_on());
  }
}

TEST(Group, APrimaryThatLosesItsCouplersGivesWayThoughAMemberIsDead) {
  for (const std::uint32_t dead : {1, 2}) {
    Trio plant;
    plant.world.excuse_deadlines();
    plant.host(dead).crash();
    plant.cut(plant.world.between_host_and_field(0));
    plant.run_periods(6);
    EXPECT_EQ(plant.world.primary(0), 3 - dead);
  }
}

TEST(Group, AChangeoverOnASlowLinkCausesNoClaim) {
  for (const auto release : kReleases) {
    Trio plant({.link_bits_per_second = 1'000'000'000,
                .clients = 0,
                .large = true,
                .tuning = {.release = release}});
    const std::uint64_t claims = plant.count(Milestone::claimed);
    write_tag(plant.world, 0, "Changeover", 1);
    plant.run_periods(10);
    EXPECT_EQ(plant.count(Milestone::claimed), claims);
  }
}

TEST(Group, ADeadMemberIsVotedOutThoughASegmentRefusesEveryFrame) {
  for (const std::uint32_t dead : {1, 2}) {
    Trio plant({.hosts = 4, .couplers = 3, .segment = 1, .clients = 0});
    plant.world.excuse_deadlines();
    plant.host(dead).crash();
    plant.run_periods(1);
    // Its new life cannot be admitted while a member is behind.
    plant.machine().set_power(0, false);
    plant.machine().set_power(0, true);
    plant.world.run_for(10ms);
    EXPECT_EQ(plant.count(Milestone::regrouped), 1U);
    EXPECT_TRUE(plant.becomes_complete());
  }
}

TEST(Group, ALearnerThatWasPairedUnawaresCanGiveUpHoweverLongItsPrimaryIsFrozen) {
  Trio plant({.couplers = 1, .period = 100ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(2).set_presence(Presence::draining);
  plant.await_sent(carrying(Kind::dismissed));
  plant.run_periods(2);
  plant.host(2).set_presence(Presence::serving);
  plant.cut(with_sibling());
  plant.await_sent(with_sibling());
  plant.host(0).freeze(12s);
  // No voter is left, so only the word of every copy can settle the claim.
  plant.await_sent(carrying<wire::Claim>(
      [](const wire::Claim& claim) { return claim.step == wire::Step::commit; }));
  plant.machine().reboot();
  plant.world.run_for(12s);
  plant.world.network().mend();
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Group, AStaleCandidateDoesNotUnseatThePrimaryThroughACouplerThatIsNotInTheRoster) {
  Trio plant({.couplers = 5, .segment = 1, .period = 10ms, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1}) plant.world.cut(plant.link_to_coupler(host, 4), 500ms);
  for (const std::uint32_t host : {0, 1}) plant.cut(plant.world.between_hosts(host, 2));
  plant.world.cut(plant.world.around(bit(2)), 400ms);
  plant.world.run_for(200ms);
  // Too few of the voters that it knows are left to show it that it cannot win.
  for (const std::uint32_t coupler : {1, 2, 3}) plant.machine().set_power(coupler, false);
  for (const std::uint32_t coupler : {1, 2, 3}) plant.machine().set_power(coupler, true);
  plant.world.run_for(250ms);
  const wire::Epoch epoch = plant.host(0).status(0).epoch;
  ASSERT_TRUE(plant.world.run_until([&] { return plant.host(0).status(0).epoch != epoch; }, 1s));
  // Its one claim comes after the coupler has been admitted, and so turns the other away.
  EXPECT_EQ(count_bits(plant.world.status(0).valid_couplers), 5);
  EXPECT_TRUE(plant.goes_on());
}

// Records of many datagrams.

/// Every scan changes so many words of its memory.
class Churning : public Trio {
 public:
  explicit Churning(std::uint32_t words, Shape plant_shape = {.clients = 0})
      : Trio(enlarged(plant_shape)) {
    EXPECT_EQ(write_tag(world, 0, "Churn", words), Outcome::done);
    run_periods(4);
  }

  Path fragment_to(std::uint32_t member, std::uint16_t index) {
    return both(link(0, member), carrying<Sync>([=](const Sync& sync) {
                  return sync.fragments > 1 && sync.fragment == index;
                }));
  }

 private:
  static Shape enlarged(Shape plant_shape) {
    plant_shape.large = true;
    return plant_shape;
  }
};

TEST(Group, APrimaryThatDiesAmongTheFragmentsOfItsRecordsDegradesNoScan) {
  for (const std::uint32_t words : {400, 3000, 16384}) {
    for (std::uint32_t datagrams = 1; datagrams < words / 130; datagrams += 1 + words / 2000) {
      SCOPED_TRACE(fmt::format("{} words, {}", words, datagrams));
      Churning plant(words, {.clients = 0, .tuning = {.lead = 0}});
      plant.await_sent(plant.fragment_to(1, 0));
      plant.host(0).crash_after(datagrams);
      EXPECT_TRUE(plant.goes_on());
      EXPECT_EQ(plant.flagged(), 0U);
    }
  }
}

TEST(Group, AMemberWithHalfOfARecordSurvivesAStallOfThePrimaryAndADeathOfItsSibling) {
  for (std::uint32_t datagrams = 1; datagrams < 16; ++datagrams) {
    SCOPED_TRACE(datagrams);
    Churning plant(400, {.couplers = 1, .clients = 0});
    plant.world.excuse_deadlines();
    plant.cut(plant.fragment_to(2, 1));
    plant.await_sent(plant.fragment_to(1, 1));
    plant.host(0).freeze(20ms);
    plant.await_sent(carrying(Kind::claim));
    plant.await_sent(any_datagram(), datagrams);
    plant.host(1).crash();
    EXPECT_TRUE(plant.goes_on());
  }
}

TEST(Group, AMemberThatIsFilledInTheMiddleOfARecordKeepsItsCopy) {
  Churning plant(3000);
  plant.world.excuse_deadlines();
  plant.cut(both(plant.fragment_to(2, 0),
                 carrying<Sync>([](const Sync& sync) { return sync.duty != wire::Duty::none; })));
  // The primary says that its next scan waits, and the member answers that it is behind.
  plant.world.cut(carrying(Kind::answer), plant.periods(2));
  plant.await_sent(both(plant.link(2, 0), carrying<wire::Ack>([](const wire::Ack& ack) {
                          return ack.progress == wire::Progress::behind;
                        })));
  plant.run_periods(1);
  EXPECT_EQ(plant.count(Milestone::mismatch), 0U);
}

TEST(Group, AMemberThatMissedAChangeoverCatchesUpAtThePaceOfRecords) {
  Trio plant({.link_bits_per_second = 1'000'000'000, .clients = 0, .large = true});
  const Duration back_at = plant.world.now() + 8ms;
  plant.host(2).freeze(8ms);
  plant.world.cut(both(plant.link(0, 2), record()), 8ms);
  write_tag(plant.world, 0, "Changeover", 1);
  ASSERT_LT(plant.world.now(), back_at + 2ms);
  plant.world.run_for(back_at + 5ms - plant.world.now());
  EXPECT_GE(plant.cycle_at(2) + 1, plant.cycle_at(0));
  EXPECT_EQ(plant.count(Milestone::claimed), 0U);
}

}  // namespace
}  // namespace vplc::sim
