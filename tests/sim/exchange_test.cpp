// Links between controllers. The second controller follows the first, and the first the second.
#include "plant/placement/link_flows.hpp"
#include "replica/exchange/feed_note.hpp"
#include "sim/scenario.hpp"
#include "wire/link_messages.hpp"
#include "wire/patch.hpp"

namespace vplc::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using verify::Violation;

constexpr Shape kLinked{.hosts = 4, .controllers = 2, .standbys = 2, .linking = Linking::flagged};

Shape linked(const std::function<void(Shape&)>& change) {
  Shape shape = kLinked;
  change(shape);
  return shape;
}

bool is_valid(World& world, std::uint32_t controller) {
  return world.primary(controller) && world.status(controller).silent_feeds == 0;
}

/// Ends the check, which must have found nothing.
verify::Report finish(Trial& plant) {
  verify::Report report = plant.finish();
  EXPECT_THAT(plant.world.auditor().failures(), testing::IsEmpty());
  EXPECT_GT(report.counts.links_checked, 0U);
  return report;
}

/// The bytes of link messages for each period, over so many.
double link_bytes(Trial& plant, double periods) {
  const auto bytes = std::make_shared<std::size_t>();
  plant.world.network().watch(
      [bytes](const Packet& packet) {
        for (const wire::Parcel& parcel : parcels_of(packet.datagram)) {
          if (parcel.kind >= wire::Kind::want && parcel.kind <= wire::Kind::values) {
            *bytes += parcel.body.size();
          }
        }
      },
      plant.world.now() + plant.periods(periods));
  plant.run_periods(periods);
  return static_cast<double>(*bytes) / periods;
}

TEST(Links, AreNoOlderThanTwoPeriodsOfTheSenderAndOneOfTheReceiver) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Shape shape = linked([&](Shape& each) {
      each.large = seed % 2 == 0;
      each.coordinator = seed > 4;
      each.coordinators_periods = seed > 7 ? 5 : 2;
    });
    Trial plant(shape, small_plant(shape, seed));
    ASSERT_TRUE(plant.start());
    plant.demand_deadlines();
    plant.run_periods(100);
    EXPECT_LE(finish(plant).link_age_max, 1.0) << "seed " << seed;
  }
}

TEST(Links, StayValidWhenOneHostWithBothEndsDies) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Shape shape = linked([&](Shape& each) { each.standbys = 1 + seed % 2; });
    sim::Setup setup = small_plant(shape, seed);
    setup.plant.controllers[1].seats = {0, 2, 1, 3};
    Trial plant(shape, std::move(setup));
    ASSERT_TRUE(plant.start());
    plant.demand_deadlines();
    plant.world.host(0).crash_after(plant.draw_datagrams());
    plant.run_periods(30);
    EXPECT_EQ(plant.world.auditor().count(Milestone::took_over), 2U);
    EXPECT_LE(finish(plant).link_age_max, 4.0 / 3) << "seed " << seed;
  }
}

/// Has large links whose recipes stand still. The sender's hosts are not the receiver's.
class StillRecipes : public Scenario {
 public:
  explicit StillRecipes(Level level = kNewestLevel) : Scenario(kShape, setup_at(level)) {
    for (std::uint32_t i = 0; i < 2; ++i) write_tag(world, i, "Churn", 0);
    run_periods(100);
    // Its standbys now know what the receiver holds.
    world.run_for(1s);
  }

 private:
  static constexpr Shape kShape{.hosts = 6,
                                .controllers = 2,
                                .standbys = 2,
                                .clients = 0,
                                .large = true,
                                .linking = Linking::flagged};

  static sim::Setup setup_at(Level level) {
    sim::Setup setup = small_plant(kShape, 1);
    setup.plant.level = level;
    setup.plant.controllers[0].seats = {0, 2, 3};
    setup.plant.controllers[1].seats = {1, 4, 5};
    return setup;
  }
};

TEST(Links, ATakeoverSendsNoLargeValueAgainThatHasNotChanged) {
  // The host has the sender of one link, and the receiver of the other.
  for (const Level level : {Level::k0_7, Level::k0_8}) {
    StillRecipes plant(level);
    ASSERT_LT(link_bytes(plant, 20), 1000);
    plant.host(0).crash();
    const double bytes = link_bytes(plant, 20);
    EXPECT_EQ(bytes < 2000, level == Level::k0_8) << bytes;
    EXPECT_TRUE(is_valid(plant.world, 0) && is_valid(plant.world, 1));
  }
}

TEST(Links, APieceThatHasChangedBackIsNotTakenForKept) {
  StillRecipes plant;
  World& world = plant.world;
  world.excuse_deadlines();
  const std::uint32_t old = read_tag(world, 0, "Recipe[9000]").value();
  write_tag(world, 0, "Recipe[9000]", old ^ 1);
  plant.run_periods(5);
  ASSERT_EQ(read_tag(world, 1, "Copy[9000]"), old ^ 1);
  // The standby that takes over believes that the receiver has the old value still.
  world.cut(carrying(wire::Kind::values), plant.periods(20));
  world.cut(carrying(wire::Kind::want), plant.periods(25));
  write_tag(world, 0, "Recipe[9000]", old);
  plant.host(0).crash();
  world.run_for(1s);
  EXPECT_TRUE(is_valid(world, 1));
  EXPECT_EQ(read_tag(world, 1, "Copy[9000]"), old);
}

TEST(Links, GoRoundABrokenPathBetweenTheTwoPrimaries) {
  for (const bool both_ways : {false, true}) {
    const Shape shape = linked([](Shape& each) { each.hosts = 6; });
    sim::Setup setup = small_plant(shape, 1);
    setup.plant.controllers[0].seats = {0, 2, 3};
    setup.plant.controllers[1].seats = {1, 4, 5};
    Trial plant(shape, std::move(setup));
    ASSERT_TRUE(plant.start());
    plant.demand_deadlines();
    World& world = plant.world;
    world.cut(both_ways ? world.between_hosts(0, 1) : world.from_to(0, 1), 5s);
    world.run_for(6s);
    EXPECT_EQ(world.auditor().count(Milestone::claimed), 0U);
    finish(plant);
  }
}

TEST(Links, CostAFewBytesWhileALargeValueStaysAndNoMoreForADeadReceiver) {
  const Shape shape = linked([](Shape& each) {
    each.large = true;
    each.clients = each.standbys = 0;
  });
  sim::Setup setup = small_plant(shape, 1);
  for (std::uint32_t i = 0; i < 2; ++i) setup.plant.controllers[i].seats = {i};
  Trial plant(shape, std::move(setup));
  ASSERT_TRUE(plant.start());
  for (std::uint32_t i = 0; i < 2; ++i) write_tag(plant.world, i, "Churn", 0);
  plant.run_periods(100);
  // Each way, a message with the block that holds Digest.
  EXPECT_LT(link_bytes(plant, 500), 2 * 130);
  plant.world.machine(0).take_longest_gap();
  plant.world.host(1).crash();
  write_tag(plant.world, 0, "Churn", 1000);
  EXPECT_LT(link_bytes(plant, 500), 4 * wire::kMaxPayloadBytes);
  EXPECT_LT(plant.world.machine(0).take_longest_gap(), plant.periods(1.1));
  plant.world.run_for(wire::kLinkLease);
  EXPECT_LT(link_bytes(plant, 500), 10);
}

TEST(Links, AreValidWithinThreePeriodsOfTheNetworksReturn) {
  Duration longest{};
  for (int step = 0; step < 5; ++step) {
    const Shape shape{
        .hosts = 2, .controllers = 2, .period = 20ms, .clients = 0, .linking = Linking::flagged};
    sim::Setup setup = small_plant(shape, 1);
    for (const std::uint32_t each : {0, 1}) {
      setup.plant.controllers[each].seats = {each};
      setup.plant.controllers[each].standbys = 0;
    }
    Scenario plant(shape, std::move(setup));
    World& world = plant.world;
    plant.judged = false;
    const Duration outage = 8s + 50ms * step;
    world.cut(world.between_hosts(0, 1), outage);
    world.run_for(outage);
    const Duration back = world.now();
    ASSERT_TRUE(world.run_until([&] { return world.status(1).silent_feeds == 0; }, 2s));
    longest = std::max(longest, world.now() - back);
  }
  EXPECT_LE(longest, 60ms);
}

TEST(Links, CarryWhatTheModelOfCostsExpects) {
  for (const std::uint32_t words : {0, 1000}) {
    Scenario plant(linked([](Shape& each) {
      each.large = true;
      each.clients = 0;
    }));
    for (std::uint32_t i = 0; i < 2; ++i) write_tag(plant.world, i, "Churn", words);
    plant.run_periods(100);
    // The sender's Closed, Digest and Recipe. Digest is in the bundle's last block, which is short.
    const double recipe = 4.0 * words;
    const std::array<plant::SentVariable, 3> sent{
        {{1, plant::Stirring{}},
         {4, plant::Stirring{1, 4, 8}},
         {64 << 10, plant::Stirring{std::min(recipe, 1.0), recipe, words == 0 ? 0 : recipe + 64}}}};
    plant::Plant described = plant.world.setup().plant;
    plant::estimate_flows(described, [&](std::uint32_t, std::size_t place) { return sent[place]; });
    double expected = 0;
    for (const plant::Flow& flow : described.controllers[0].flows) {
      expected += (flow.out.bytes + flow.in.bytes) * to_ms(plant.shape.period) / 1000;
    }
    EXPECT_NEAR(link_bytes(plant, 500), expected, 0.1 * expected) << words;
  }
}

TEST(Links, OfAStoppedSenderAreNotValid) {
  Scenario plant(kLinked);
  plant.world.excuse_deadlines();
  write_tag(plant.world, 0, "BatchTarget", 0, replica::RunCommand::stop);
  plant.run_periods(3);
  EXPECT_FALSE(is_valid(plant.world, 1));
  EXPECT_EQ(plant.world.status(1).state, RunState::protected_);
  const auto heard = read_tag(plant.world, 1, "Heard");
  write_tag(plant.world, 0, "BatchTarget", 0, replica::RunCommand::start);
  plant.run_periods(3);
  EXPECT_TRUE(is_valid(plant.world, 1));
  EXPECT_NE(read_tag(plant.world, 1, "Heard"), heard);
}

TEST(Links, HoldTheirValuesAgainstTheProgramClientsAndForcesThroughATakeover) {
  Scenario plant(linked([](Shape& each) {
    each.large = true;
    each.clients = 0;
  }));
  World& world = plant.world;
  world.excuse_deadlines();
  write_tag(world, 0, "Recipe[9000]", 77, replica::RunCommand::stop);
  write_tag(world, 0, "Recipe[9000]", 78);
  plant.run_periods(5);
  ASSERT_FALSE(is_valid(world, 1));
  const auto held = read_tag(world, 1, "Copy[9000]");
  ASSERT_EQ(write_tag(world, 1, "Copy[9000]", 1), Outcome::done);
  EXPECT_EQ(read_tag(world, 1, "Copy[9000]"), held);

  ASSERT_TRUE(force_tag(world, 1, replica::ForceCommand::set, "Copy[9000]", 2));
  plant.host(world.primary(1).value()).crash();
  world.run_for(100ms);
  EXPECT_EQ(read_tag(world, 1, "Copy[9000]"), 2U);
  ASSERT_TRUE(force_tag(world, 1, replica::ForceCommand::release, "Copy[9000]", 0));
  EXPECT_EQ(read_tag(world, 1, "Copy[9000]"), held);
}

TEST(Links, ThatAreVitalHaltAWholeRingWhichThenStartsByItself) {
  Scenario plant(linked([](Shape& each) {
    each.controllers = 3;
    each.linking = Linking::vital;
  }));
  World& world = plant.world;
  const auto halted = [&] {
    return static_cast<int>(world.machine(0).safe()) + world.machine(1).safe() +
           world.machine(2).safe();
  };
  world.excuse_deadlines();
  write_tag(world, 0, "BatchTarget", 0, replica::RunCommand::stop);
  plant.run_periods(6);
  EXPECT_FALSE(world.run_until([&] { return halted() != 3; }, 1s));
  EXPECT_TRUE(world.status(2).lacks_inputs);
  write_tag(world, 0, "BatchTarget", 0, replica::RunCommand::start);
  plant.run_periods(12);
  EXPECT_FALSE(world.run_until([&] { return halted() != 0; }, 1s));
}

constexpr Shape kHeld{
    .hosts = 4, .controllers = 3, .standbys = 2, .clients = 0, .linking = Linking::held};

TEST(Links, ThatAreHeldGiveTheirInitialValuesOnlyUntilTheSenderHasRun) {
  Scenario plant(kHeld);
  World& world = plant.world;
  world.excuse_deadlines();
  write_tag(world, 1, "BatchTarget", 0, replica::RunCommand::stop);
  ASSERT_TRUE(world.stop_cleanly());
  world.start_hosts();
  world.run_for(3s);
  // The third waits for the second, and the first begins without the third. It adds 1 to `Heard`.
  EXPECT_TRUE(world.machine(2).safe());
  EXPECT_TRUE(world.machine(0).driven());
  EXPECT_EQ(read_tag(world, 0, "Heard"), 78U);
  plant.host(world.primary(0).value()).crash();
  world.run_for(100ms);
  EXPECT_EQ(read_tag(world, 0, "Heard"), 78U);

  write_tag(world, 1, "BatchTarget", 0, replica::RunCommand::start);
  ASSERT_TRUE(world.run_until([&] { return is_valid(world, 0); }, 1s));
  write_tag(world, 2, "BatchTarget", 0, replica::RunCommand::stop);
  plant.run_periods(6);
  EXPECT_TRUE(world.machine(0).driven());
  EXPECT_EQ(read_tag(world, 0, "Heard"), read_tag(world, 2, "Digest").value() + 1);
}

TEST(Links, ThatAreHeldStartTheirRingThoughAHostDiesMeanwhile) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario plant(kHeld, seed);
    World& world = plant.world;
    world.excuse_deadlines();
    write_tag(world, 0, "BatchTarget", 0, replica::RunCommand::stop);
    ASSERT_TRUE(world.stop_cleanly());
    world.start_hosts();
    world.run_for(3s);
    EXPECT_TRUE(world.machine(1).safe() && world.machine(2).safe());
    write_tag(world, 0, "BatchTarget", 0, replica::RunCommand::start);
    plant.run_periods(4 * world.random().fraction());
    plant.host(seed % kHeld.hosts).crash();
    const auto runs = [&] {
      return is_valid(world, 0) && is_valid(world, 1) && is_valid(world, 2);
    };
    EXPECT_TRUE(world.run_until(runs, 1s)) << seed;
  }
}

TEST(Links, ThatAreVitalHaltTheReceiverOfALostSender) {
  const Shape shape = linked([](Shape& each) {
    each.linking = Linking::vital;
    each.clients = 0;
  });
  sim::Setup setup = small_plant(shape, 1);
  setup.plant.controllers[0].seats = {0, 2};
  setup.plant.controllers[1].seats = {1, 3};
  Scenario plant(shape, std::move(setup));
  World& world = plant.world;
  world.excuse_deadlines();
  for (const std::uint32_t host : {0, 2}) world.host(host).crash();
  plant.run_periods(6);
  EXPECT_FALSE(is_valid(world, 1));
  EXPECT_FALSE(world.machine(1).safe());
  world.run_for(20ms);
  EXPECT_TRUE(world.machine(1).safe());
  for (const std::uint32_t host : {0, 2}) world.host(host).start();
  ASSERT_TRUE(world.resume(0));
  EXPECT_TRUE(world.run_until([&] { return is_valid(world, 1) && world.all_healthy(); }, 2s));
}

TEST(Links, ACoordinatorWithNoCouplersOutlivesEachOfThreeHosts) {
  Scenario plant(linked([](Shape& each) {
    each.hosts = 3;
    each.coordinator = true;
  }));
  for (const std::uint32_t host : {1, 2, 0, 1}) {
    plant.host(host).crash();
    plant.world.run_for(200ms);
    EXPECT_TRUE(plant.world.healthy(1));
    plant.host(host).start();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 60s));
    plant.run_periods(20);
  }
}

TEST(Links, ACoordinatorOnThreeHostsOutlivesADeathAtAnyStepOfADrain) {
  for (std::uint32_t number = 0; number < 2 * 3 * 16; ++number) {
    SCOPED_TRACE(number);
    Scenario plant(linked([](Shape& each) {
                     each.hosts = 3;
                     each.coordinator = true;
                   }),
                   number + 1);
    World& world = plant.world;
    world.run_for(100ms);
    const std::uint32_t drained = number % 2 == 0 ? *world.primary(1) : *world.standby(1);
    const std::uint32_t third = 3 - *world.primary(1) - *world.standby(1);
    plant.host(drained).set_presence(replica::Presence::draining);
    const auto has_joined = [&] {
      return plant.host(third).status(1).role == replica::Role::standby;
    };
    for (int step = 0; step < 20'000 && !has_joined(); ++step) world.run_for(50us);
    ASSERT_TRUE(has_joined());
    world.run_for(300us * (number / 6));
    plant.host(number / 2 % 3).crash();
    plant.run_periods(10);
    const wire::Cycle before = world.auditor().last_applied(1);
    plant.run_periods(10);
    EXPECT_GE(world.auditor().last_applied(1), before + 9);
  }
}

TEST(Links, ACoordinatorsWitnessLeavesAHostThatDrains) {
  Scenario plant(linked([](Shape& each) { each.coordinator = true; }));
  World& world = plant.world;
  world.run_for(100ms);
  const std::uint8_t witnesses = world.status(1).witnesses;
  const auto host = world.layout()->controllers[1].host_at(*Bits(witnesses)).value();
  plant.host(host).set_presence(replica::Presence::draining);
  world.run_for(400ms);
  EXPECT_NE(world.status(1).witnesses, witnesses);
  plant.host(host).stop();
  plant.host(world.primary(1).value()).crash();
  world.run_for(200ms);
  EXPECT_TRUE(world.healthy(1));
}

/// Each test plants one fault in a healthy plant, and expects the checker to find it.
class PlantedInLinks : public testing::Test {
 protected:
  PlantedInLinks() : plant_(shape_, setup()) {
    plant_.start();
    plant_.run_periods(10);
  }

  /// From now on the first controller's messages are altered on their way, as by a faulty sender.
  void alter(const std::function<void(wire::Values&)>& change) {
    World& world = plant_.world;
    const auto intercepts = [&world, change, this](const Packet& packet) {
      const std::vector<wire::Parcel> parcels = parcels_of(packet.datagram);
      if (parcels.empty()) return false;
      const wire::Parcel& parcel = parcels.front();
      if (parcel.kind != wire::Kind::values || parcel.controller != receiver().id) return false;
      wire::Envelope envelope = wire::read_envelope(packet.datagram.bytes()).value();
      if (envelope.session == 0) return false;
      envelope.session = 0;
      wire::Values values = wire::decode<wire::Values>(parcel.body).value();
      change(values);
      wire::Datagram altered;
      wire::Writer writer(altered.payload_room());
      wire::write_parcel(writer, parcel.controller, values);
      wire::seal(altered, writer.written().size(), envelope, kHostKey);
      world.timeline().after({}, [&world, altered, from = packet.from] {
        world.network().send(*from, altered, world.now());
      });
      return true;
    };
    world.cut(intercepts, 1h);
  }

  /// The checker is told that the receiver's next scan also wrote this.
  void misreport(const wire::Patch& patch) { wire::append_patch(extra_, patch); }

  verify::Report expect(Violation violation) {
    plant_.run_periods(20);
    verify::Report report = plant_.finish();
    EXPECT_GT(report.count(violation), 0U);
    EXPECT_EQ(report.verdict(), verify::Verdict::broken);
    return report;
  }

  void expect_only(Violation violation) {
    expect(violation);
    EXPECT_THAT(plant_.world.auditor().failures(),
                Each(HasSubstr(std::string(name_of(violation)))));
  }

  const plant::Controller& receiver() { return plant_.world.setup().plant.controllers[1]; }
  const st::Feed& feed() {
    return plant_.world.setup().programs[1].program->links()->feeds.front();
  }

  const Shape shape_ = linked([](Shape& each) {
    each.clients = 0;
    each.tuning.share_datagrams = false;
  });
  Bytes extra_;
  Bytes told_;
  Trial plant_;

 private:
  sim::Setup setup() {
    sim::Setup made = small_plant(shape_, 1);
    made.falsify = [this](replica::ScanInput& input) {
      if (extra_.empty() || input.controller != receiver().id) return;
      told_ = std::exchange(extra_, {});
      told_.insert(told_.begin(), input.linked.begin(), input.linked.end());
      input.linked = told_;
    };
    return made;
  }
};

TEST_F(PlantedInLinks, NothingIsFoundInMessagesThatAreOnlyPassedOn) {
  alter([](wire::Values&) {});
  plant_.demand_deadlines();
  plant_.run_periods(20);
  EXPECT_EQ(finish(plant_).verdict(), verify::Verdict::held);
}

TEST_F(PlantedInLinks, ATornValue) {
  // The first block is of the new scan, and the recipe stays behind.
  alter([](wire::Values& values) {
    values.blocks = values.blocks.first(std::min(values.blocks.size(), 1 + wire::kBlockBytes));
  });
  expect_only(Violation::wrong_link);
}

TEST_F(PlantedInLinks, ChangesToAVersionThatNeverCameAreNotApplied) {
  alter([](wire::Values& values) {
    values.from = values.version;
    values.blocks = {};
  });
  plant_.run_periods(20);
  EXPECT_EQ(finish(plant_).counts.link_lapses, 1U);
}

TEST_F(PlantedInLinks, AScanThatWasNeverReleased) {
  alter([](wire::Values& values) {
    values.origin.scan.epoch = wire::epoch_above(values.origin.scan.epoch, 2);
  });
  expect_only(Violation::unreleased_link);
}

TEST_F(PlantedInLinks, AnOldValueThatPassesForNew) {
  alter([first = std::optional<wire::Values>()](wire::Values& values) mutable {
    if (!first) return void(first = values);
    values.origin.scan = first->origin.scan;
    values.blocks = {};
  });
  expect_only(Violation::stale_link);
}

TEST_F(PlantedInLinks, AValueThatGoesBack) {
  const wire::ScanId earlier{plant_.world.status(0).epoch, plant_.world.status(0).cycle - 5};
  misreport(
      {feed().note_at, 0xff, {reinterpret_cast<const std::uint8_t*>(&earlier), sizeof earlier}});
  expect(Violation::link_went_back);
}

TEST_F(PlantedInLinks, AFlagThatIsClearedForNoReason) {
  const std::uint8_t cleared = 0;
  misreport({feed().inlets.front().valid.value().region.offset, 0xff, {&cleared, 1}});
  expect(Violation::wrong_link);
  EXPECT_THAT(plant_.world.auditor().failures(), Contains(HasSubstr("not valid, and it was")));
}

TEST_F(PlantedInLinks, ALargeValueThatIsNotHeld) {
  write_tag(plant_.world, 0, "BatchTarget", 0, replica::RunCommand::stop);
  plant_.run_periods(5);
  const std::array<std::uint8_t, 4> other{1, 2, 3, 4};
  misreport({feed().inlets.back().end.region.offset + 1000, 0xff, other});
  expect(Violation::wrong_link);
  EXPECT_THAT(plant_.world.auditor().failures(), Contains(HasSubstr("have its last value")));
}

TEST_F(PlantedInLinks, ASenderThatRunsAndIsSaidToBeHalted) {
  alter([](wire::Values& values) { values.origin.halt = 1; });
  expect_only(Violation::wrong_link);
}

TEST_F(PlantedInLinks, ALinkThatTimesOutWithNoFaultIsLate) {
  plant_.world.cut(carrying(wire::Kind::values), plant_.periods(6));
  plant_.run_periods(20);
  const verify::Report report = plant_.finish();
  EXPECT_EQ(report.counts.link_lapses, 2U);
  EXPECT_EQ(report.verdict(), verify::Verdict::late);
}

}  // namespace
}  // namespace vplc::sim
