// Couplers come and go while a controller runs, with a fault at every point of the change.
#include "host/spec.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::Request;

// Couplers 0 and 1 share a segment, and 2 has its own. Of those that come, 3 joins the first
// segment, and 4 has a new one and takes the place of 2 in %I and %Q.
constexpr CouplerSet kBefore = 0b00111;
constexpr CouplerSet kAfter = 0b11001;
constexpr std::size_t kNumbered = 5;

Shape shape_for(plant::Release release) {
  return {.segment = 2, .clients = 0, .tuning = {.release = release}};
}

Setup setup_for(const Shape& shape, CouplerSet after) {
  Setup setup = small_plant(shape, 1);
  IoMap& io = setup.plant.controllers[0].io;
  io.couplers.insert(io.couplers.end(), {io.couplers[1], io.couplers[2]});
  io.couplers[3].inputs.offset += 4;
  io.couplers[3].outputs.offset += 4;
  io.couplers[3].status_offset = 3;
  io.segments[0].couplers |= only(3);
  io.segments.push_back({{io.segments[0].address.ip, 6000}, only(4)});
  io.added = io.removed = only(3) | only(4);
  setup.other_programs = setup.programs;
  setup.other_programs[0].rewired = kBefore ^ after;
  return setup;
}

class Rewired : public Scenario {
 public:
  explicit Rewired(plant::Release release = plant::Release::by_standby, CouplerSet after = kAfter)
      : Rewired(shape_for(release), setup_for(shape_for(release), after)) {
    demand_every_cycle();
  }
  Rewired(const Shape& plant_shape, sim::Setup setup)
      : Scenario(plant_shape, std::move(setup)),
        from_(world.setup().programs[0]),
        to_(world.setup().other_programs[0]) {}

  void tell_field() { machine().rewire(kNumbered, kBefore ^ to_.rewired, revision_); }
  void tell_hosts(std::size_t numbered = kNumbered) {
    for (std::uint32_t i = 0; i < world.host_count(); ++i)
      host(i).install({to_, from_, numbered, revision_});
    run_periods(1);
  }
  void turn_back() {
    std::swap(from_, to_);
    ++revision_;
  }

  void ask() {
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world.random().next() | 1;
      request.edition = host::edition_of(from_).id;
      request.change = {host::edition_of(to_).id,
                        st::plan_online_change(*from_.program, *to_.program)};
    };
    host(world.primary(0).value_or(0))
        .submit({0, prepare, periods(40), [](Outcome, const Request&) {}});
  }
  bool changed() { return world.status(0).edition == host::edition_of(to_).id; }
  /// Stops before the scan after the change.
  bool changes_within(int limit, Duration step = 200us) {
    for (const Duration end = world.now() + periods(limit); world.now() < end && !changed();) {
      world.run_for(step);
    }
    return changed();
  }
  CouplerSet valid() { return world.status(0).valid_couplers; }

 private:
  plant::Loaded from_;
  plant::Loaded to_;
  std::uint64_t revision_ = 1;
};

TEST(Rewiring, TakesEffectAtOneScanAndCanBeUndone) {
  Rewired plant;
  for (const CouplerSet couplers : {kAfter, kBefore, kAfter}) {
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    ASSERT_TRUE(plant.changes_within(5));
    EXPECT_EQ(plant.valid(), couplers);
    plant.run_periods(0.5);
    EXPECT_TRUE(plant.machine().driven(couplers));
    plant.run_periods(2);
    for (const std::size_t gone : Bits((kBefore | kAfter) & ~couplers)) {
      EXPECT_FALSE(plant.machine().driven(only(gone)));
    }
    plant.run_periods(10);
    plant.machine().sweep();
    EXPECT_TRUE(plant.machine().driven());
    plant.turn_back();
  }
  EXPECT_EQ(plant.count(Milestone::claimed), 0);
  EXPECT_LT(plant.longest_gap(), 1.1);
}

sim::Setup with_a_needed_coupler(const Shape& shape) {
  sim::Setup setup = setup_for(shape, kBefore | only(4));
  CouplerMap& added = setup.plant.controllers[0].io.couplers[4];
  added.inputs.offset += 4;
  added.outputs.offset += 4;
  added.status_offset.reset();
  return setup;
}

TEST(Rewiring, AStallAroundTheChangeRunsNoScanWithoutANeededCoupler) {
  const Shape shape = shape_for(plant::Release::by_standby);
  for (int step = 0; step < 80; ++step) {
    Rewired plant(shape, with_a_needed_coupler(shape));
    plant.world.excuse_deadlines();
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    plant.run_periods(step % 40 / 8.0);
    for (std::uint32_t i = 0; i < plant.world.host_count(); ++i)
      plant.host(i).freeze(plant.periods(step < 40 ? 1.6 : 2.2));
    // A takeover ends the request.
    if (!plant.changes_within(30)) plant.ask();
    ASSERT_TRUE(plant.changes_within(30)) << step;
    EXPECT_TRUE(has_bit(plant.valid(), 4) || plant.world.status(0).lacks_inputs) << step;
  }
}

TEST(Rewiring, WaitsForAnAddedCouplerThatTheProgramCannotDoWithout) {
  const Shape shape = shape_for(plant::Release::by_standby);
  Rewired plant(shape, with_a_needed_coupler(shape));
  plant.tell_hosts();
  plant.ask();
  ASSERT_FALSE(plant.changes_within(70));
  EXPECT_TRUE(plant.machine().driven(kBefore));
  plant.tell_field();
  plant.ask();
  ASSERT_TRUE(plant.changes_within(5));
  plant.run_periods(30);
  EXPECT_TRUE(plant.machine().driven());
  plant.world.excuse_deadlines();
  plant.machine().set_power(4, false);
  plant.run_periods(10);
  EXPECT_TRUE(plant.stays_safe());
}

/// The third coupler holds its inputs and is off. Only the new program reads them.
class ReadingFurther : public Rewired {
 public:
  ReadingFurther() : Rewired(kShape, widening()) {
    world.excuse_deadlines();
    machine().set_power(2, false);
    run_periods(30);
    tell_hosts(kShape.couplers);
  }

 private:
  static constexpr Shape kShape{.clients = 0, .deploys = Deploys::careful, .unmarked = true};

  static sim::Setup widening() {
    sim::Setup setup = small_plant(kShape, 1);
    setup.plant.controllers[0].io.couplers[2].hold_inputs = true;
    setup.other_programs = {std::exchange(setup.programs[0], setup.other_programs.back())};
    return setup;
  }
};

TEST(FurtherInputs, OfASilentCouplerHoldUpTheChangeOfARunningProgram) {
  ReadingFurther plant;
  plant.ask();
  ASSERT_FALSE(plant.changes_within(70));
  EXPECT_TRUE(plant.machine().driven(0b011));
  plant.machine().set_power(2, true);
  ASSERT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 1s));
  plant.ask();
  ASSERT_TRUE(plant.changes_within(5));
  EXPECT_TRUE(has_bit(plant.valid(), 2));
}

TEST(FurtherInputs, OfASilentCouplerHoldUpTheStartAfterAChangeInAStop) {
  ReadingFurther plant;
  write_tag(plant.world, 0, "Churn", 1, replica::RunCommand::stop);
  plant.ask();
  ASSERT_TRUE(plant.changes_within(5));
  // The tags have moved, so this writes nothing.
  const auto start = [&](Request& request) {
    request.kind = Request::Kind::write;
    request.id = plant.world.random().next() | 1;
    request.command = replica::RunCommand::start;
  };
  plant.host(0).submit({0, start, plant.periods(40), [](Outcome, const Request&) {}});
  EXPECT_TRUE(plant.stays_safe());
  plant.machine().set_power(2, true);
  EXPECT_TRUE(plant.world.run_until([&] { return plant.machine().driven(); }, 1s));
}

TEST(Rewiring, ALargeChangeThatWaitsForACouplerDelaysNoTakeover) {
  // With so short a suspicion, a change of this program is announced as a long scan.
  const Shape shape{.segment = 2, .clients = 0, .large = true, .tuning = {.suspicion = 0.06}};
  Rewired plant(shape, setup_for(shape, kAfter));
  plant.tell_hosts();
  plant.ask();
  ASSERT_FALSE(plant.changes_within(3));
  ASSERT_TRUE(plant.world.run_until_sent(carrying(wire::Kind::sync), 1s));
  plant.run_periods(0.95);
  plant.host(0).crash_after(1);
  plant.run_periods(10);
  EXPECT_EQ(plant.count(Milestone::took_over), 1);
  EXPECT_LT(plant.longest_gap(), 2);
}

TEST(Rewiring, SendsRemovedCouplersSafeInTheScanOfTheChange) {
  for (const auto release : {plant::Release::by_standby, plant::Release::by_primary}) {
    Rewired plant(release);
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    ASSERT_TRUE(plant.changes_within(5));
    plant.run_periods(plant.shape.tuning.lead + 0.25);
    EXPECT_TRUE(plant.machine().driven(kAfter));
    for (const std::size_t gone : Bits(kBefore & ~kAfter)) {
      EXPECT_FALSE(plant.machine().driven(only(gone))) << gone;
    }
  }
}

TEST(Rewiring, LeavesTheControllerHealthyWhileTheScanOfTheChangeIsOnItsWay) {
  Rewired plant(plant::Release::by_primary, kBefore | only(3));
  plant.tell_field();
  plant.tell_hosts();
  plant.ask();
  ASSERT_TRUE(plant.changes_within(5, 2us));
  ASSERT_FALSE(plant.machine().driven(only(3)));
  EXPECT_TRUE(plant.world.healthy(0));
  plant.run_periods(plant.shape.tuning.lead + 0.25);
  EXPECT_EQ(plant.world.auditor().couplers_not_yet_due(0), 0);
}

TEST(Rewiring, HaltsNoCouplerInPlaceOfRepeatingALostFrame) {
  for (int step = 0; step < 120; ++step) {
    SCOPED_TRACE(step);
    Rewired plant(plant::Release::by_standby, only(0));
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    ASSERT_TRUE(plant.changes_within(5, 2us));
    plant.world.run_for(step * 2us);
    plant.world.cut(plant.world.between_host_and_field(1), plant.periods(0.5));
    plant.run_periods(4);
    EXPECT_LT(plant.longest_gap(), 1.5);
  }
}

TEST(Rewiring, SurvivesAKillOrAStallBetweenAnyTwoDatagrams) {
  for (const auto release : {plant::Release::by_standby, plant::Release::by_primary}) {
    for (std::uint32_t number = 0; number < 4 * 24; ++number) {
      SCOPED_TRACE(number);
      Rewired plant(release);
      plant.tell_field();
      plant.tell_hosts();
      Host& victim = plant.host(number % 2);
      const bool kill = number / 2 % 2 == 0;
      kill ? victim.crash_after(number / 4) : victim.freeze_after(number / 4, plant.periods(1.2));
      for (int tries = 0; tries < 10 && !plant.changed(); ++tries) {
        plant.ask();
        plant.run_periods(4);
      }
      plant.run_periods(30);
      EXPECT_TRUE(plant.becomes_healthy());
      EXPECT_EQ(plant.valid(), kAfter);
    }
  }
}

TEST(Rewiring, SurvivesACutFromTheFieldAtAnyMoment) {
  for (int step = 0; step < 120; ++step) {
    SCOPED_TRACE(step);
    Rewired plant(plant::Release::by_standby, only(0));
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    ASSERT_TRUE(plant.changes_within(5, 2us));
    plant.world.run_for(step * 2us);
    plant.world.cut(plant.world.between_host_and_field(0), plant.periods(3));
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

TEST(Rewiring, AFieldThatIsAheadDisturbsNoHost) {
  Rewired plant;
  plant.tell_field();
  plant.run_periods(20);
  plant.machine().sweep();
  plant.host(0).crash();
  EXPECT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(plant.valid(), kBefore);
}

TEST(Rewiring, ARemovedCouplerThatIsOutOfReachReturnsToTheOldProgram) {
  const Shape shape = shape_for(plant::Release::by_standby);
  Rewired plant(shape, setup_for(shape, kAfter));
  plant.world.excuse_deadlines();
  plant.tell_field();
  plant.tell_hosts();
  const Address segment = plant.world.setup().plant.controllers[0].io.segments[1].address;
  const auto is_its_own = [=](const Packet& packet) {
    return packet.datagram.destination == segment || is_multicast(packet.datagram.destination);
  };
  plant.world.cut(is_its_own, plant.periods(30));
  for (int look = 0; look < 12; ++look) {
    plant.run_periods(5);
    plant.machine().sweep();
  }
  EXPECT_EQ(plant.valid(), kBefore);
}

TEST(Rewiring, AFieldThatRestartsIsToldOfTheOldProgramsCouplersThoughNoneAnswers) {
  const Shape shape = shape_for(plant::Release::by_standby);
  Rewired plant(shape, setup_for(shape, only(4)));
  plant.world.excuse_deadlines();
  plant.tell_field();
  plant.tell_hosts();
  plant.machine().reboot();
  plant.world.run_for(2 * wire::kNoticeEvery);
  plant.machine().sweep();
  plant.run_periods(30);
  EXPECT_EQ(plant.valid(), kBefore);
}

TEST(Rewiring, SoIsItByAPrimaryThatCannotLoadTheNewProgram) {
  const Shape shape = shape_for(plant::Release::by_standby);
  Rewired plant(shape, setup_for(shape, only(4)));
  plant.world.excuse_deadlines();
  plant.tell_field();
  plant.machine().reboot();
  plant.world.run_for(2 * wire::kNoticeEvery);
  plant.machine().sweep();
  plant.run_periods(30);
  EXPECT_EQ(plant.valid(), kBefore);
}

TEST(Rewiring, WaitsForAFieldThatIsBehind) {
  Rewired plant;
  plant.tell_hosts();
  plant.ask();
  EXPECT_FALSE(plant.changes_within(10));
  plant.tell_field();
  ASSERT_TRUE(plant.changes_within(5));
  EXPECT_EQ(plant.valid(), kAfter);
}

TEST(Rewiring, GoesAheadWithoutCouplersThatNeverAnswer) {
  Rewired plant;
  plant.tell_hosts();
  plant.ask();
  ASSERT_TRUE(plant.changes_within(25));
  EXPECT_EQ(plant.valid(), kBefore & kAfter);
  plant.tell_field();
  plant.run_periods(4);
  EXPECT_EQ(plant.valid(), kAfter);
}

TEST(Rewiring, ARemovedCouplerVotesWhileTheOthersAreOff) {
  for (const double wait : {0.5, 1.5, 4.0, 30.0}) {
    SCOPED_TRACE(wait);
    Rewired plant(plant::Release::by_standby, only(0));
    plant.world.excuse_deadlines();
    plant.machine().set_power(0, false);
    plant.machine().set_power(1, false);
    plant.run_periods(3);
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    ASSERT_TRUE(plant.changes_within(5));
    plant.run_periods(wait);
    plant.machine().sweep();
    plant.host(0).crash();
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

TEST(Rewiring, TheFieldSwitchesOffNoLastVoter) {
  for (const std::uint32_t victim : {0, 1}) {
    Rewired plant(plant::Release::by_standby, only(0));
    plant.world.excuse_deadlines();
    plant.machine().set_power(0, false);
    plant.run_periods(3);
    plant.tell_field();
    plant.tell_hosts();
    plant.ask();
    ASSERT_TRUE(plant.changes_within(5));
    plant.run_periods(4);
    plant.machine().sweep();
    plant.run_periods(5);
    plant.machine().sweep();
    plant.host(victim).crash();
    EXPECT_TRUE(plant.becomes_healthy()) << victim;
  }
}

TEST(Rewiring, ARemovedCouplerThatIsStillOnKeepsNoWitnessAway) {
  Rewired plant(plant::Release::by_standby, only(0));
  plant.tell_field();
  plant.tell_hosts();
  plant.ask();
  ASSERT_TRUE(plant.changes_within(5));
  plant.run_periods(4);
  plant.world.excuse_deadlines();
  plant.machine().set_power(0, false);
  plant.run_periods(3);
  plant.host(0).crash();
  EXPECT_TRUE(plant.becomes_healthy());
}

}  // namespace
}  // namespace vplc::sim
