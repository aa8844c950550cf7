// A large link stays valid, and is not sent again, when either end changes its host or its program.
#include "base/file.hpp"
#include "host/spec.hpp"
#include "plant/description/link_programs.hpp"
#include "sim/full_packets.hpp"
#include "sim/scenario.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "wire/link_messages.hpp"

namespace vplc::sim {
namespace {

constexpr std::uint32_t kSender = 0;
constexpr std::uint32_t kReceiver = 1;
constexpr std::size_t kTableBytes = 240'000;

/// Each scan changes `Words` words, which are spread over the whole table.
constexpr std::string_view kSource = R"(
PROGRAM Line
VAR
    Inputs AT %IB0 : ARRAY[0..199] OF BYTE;
    Outputs AT %QW0 : ARRAY[0..39] OF UINT;
    Table, Copy : ARRAY[0..59999] OF UDINT;
    Flag, Flagged, Valid : BOOL;
    Words, Index : DINT;
END_VAR
    FOR Index := 0 TO Words - 1 DO
        Table[59999 - Index * (60000 / Words)] := Table[59999 - Index * (60000 / Words)] + 1;
    END_FOR;
    Outputs[0] := Outputs[0] + 1;
END_PROGRAM
)";

plant::Loaded linked(const plant::Controller& controller) {
  static const auto plain = [] {
    const st::TemporaryFolder folder;
    write_file(folder.path() / "line.st", kSource);
    return st::compile({folder.path() / "line.st"}, {.cache_folder = folder.path()});
  }();
  const auto program = plant::with_links(controller, plain);
  const ByteView image = program->initial_image();
  return {program, std::make_shared<Bytes>(image.begin(), image.end())};
}

/// The sender is on the hosts 0, 2 and 3, and the receiver on 1, 4 and 5.
class Table : public Scenario {
 public:
  /// With `valid`, the link has that flag and a substitute. Otherwise it is vital.
  explicit Table(std::uint32_t words, const std::string& valid = "", std::uint64_t seed = 1)
      : Scenario(kShape, setup_of(valid, seed)) {
    world.run_for(1s);
    write_tag(world, kSender, "Words", words);
    world.run_for(1500ms + periods(50 * world.random().fraction()));
    world.network().watch(
        [bytes = bytes_](const Packet& packet) {
          for (const wire::Parcel& parcel : parcels_of(packet.datagram))
            *bytes += parcel.kind == wire::Kind::values ? parcel.body.size() : 0;
        },
        kForever);
  }

  /// Gives the receiver a program with one more link from the same sender.
  void add_a_link() {
    const plant::Loaded& from = world.setup().programs[kReceiver];
    const plant::Loaded& to = world.setup().other_programs[0];
    const auto offer = [&](replica::Request& request) {
      request.kind = replica::Request::Kind::offer;
      request.as_newest = true;
      request.offered = host::edition_of(to);
    };
    for (const std::uint32_t each : {1, 4, 5})
      world.call(each, {kReceiver, offer, 1s, [](Outcome, const replica::Request&) {}});
    const auto change = [&](replica::Request& request) {
      request.kind = replica::Request::Kind::write;
      request.id = world.random().next() | 1;
      request.edition = host::edition_of(from).id;
      request.change = {host::edition_of(to).id,
                        st::plan_online_change(*from.program, *to.program)};
    };
    world.host(1).submit({kReceiver, change, 2s, [](Outcome, const replica::Request&) {}});
  }

  /// Runs for that long, in which the link must stay valid. Returns the bytes of its values.
  std::size_t stays_valid_for(Duration length) {
    *bytes_ = 0;
    const auto lapses = [&] {
      return world.primary(kReceiver) && world.status(kReceiver).silent_feeds != 0;
    };
    EXPECT_FALSE(world.run_until(lapses, length));
    EXPECT_EQ(world.machine(kReceiver).trips(), 0);
    return *bytes_;
  }

  [[nodiscard]] bool has_added_link() const {
    return world.status(kReceiver).edition == host::edition_of(world.setup().other_programs[0]).id;
  }

 private:
  /// The whole table takes longer than the link's watchdog.
  static constexpr Shape kShape{.hosts = 6,
                                .controllers = 2,
                                .standbys = 2,
                                .period = 4ms,
                                .link_bits_per_second = 200'000'000,
                                .clients = 0};

  static sim::Setup setup_of(const std::string& valid, std::uint64_t seed) {
    sim::Setup setup = small_plant(kShape, seed);
    plant::Controller& sender = setup.plant.controllers[kSender];
    plant::Controller& receiver = setup.plant.controllers[kReceiver];
    for (plant::Controller* each : {&sender, &receiver})
      each->id = plant::controller_id(each->name);
    sender.seats = {0, 2, 3};
    receiver.seats = {1, 4, 5};
    sender.links.outgoing = {{"Flag"}, {"Table"}};
    plant::IncomingLink link{.sender = sender.name,
                             .from = "Table",
                             .to = "Copy",
                             .valid = valid,
                             .substitute = valid.empty() ? "" : "[5]",
                             .watchdog = shortest_link_watchdog(kShape.period, kShape.period),
                             .senders_period = kShape.period};
    receiver.links.incoming = {link};
    setup.programs = {linked(sender), linked(receiver)};

    plant::Controller next = receiver;
    std::tie(link.from, link.to, link.valid, link.substitute) =
        std::tuple("Flag", "Flagged", "", "FALSE");
    next.links.incoming.insert(next.links.incoming.begin(), link);
    setup.other_programs = {linked(next)};
    return setup;
  }

  std::shared_ptr<std::size_t> bytes_ = std::make_shared<std::size_t>();
};

TEST(LargeLinks, ATakeoverAtEitherEndSendsOnlyTheScatteredWordsThatHaveChanged) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Table plant(16, "", seed);
    plant.host(seed % 2).crash();
    EXPECT_LT(plant.stays_valid_for(plant.periods(15)), kTableBytes / 4);
  }
}

TEST(LargeLinks, AWrongGuessAtWhatIsHeldGivesNoValue) {
  Table plant(16, "Valid");
  plant.world.excuse_deadlines();
  write_tag(plant.world, kSender, "Table[30000]", 7);
  plant.run_periods(5);
  // The receiver's next primary then finds the substitute, and takes it for the sender's value.
  plant.world.cut(carrying(wire::Kind::values), plant.periods(14));
  plant.run_periods(10);
  ASSERT_EQ(read_tag(plant.world, kReceiver, "Copy[30000]"), 0U);
  plant.host(1).crash();
  plant.world.run_for(2s);
  EXPECT_EQ(plant.world.status(kReceiver).silent_feeds, 0U);
  EXPECT_EQ(read_tag(plant.world, kReceiver, "Copy[30000]"), 7U);
}

TEST(LargeLinks, StayValidWhileAnotherIsAddedBesideThem) {
  for (const std::string valid : {"", "Valid"}) {
    for (const std::uint32_t words : {0, 16}) {
      SCOPED_TRACE(valid + std::to_string(words));
      Table plant(words, valid);
      plant.add_a_link();
      const std::size_t bytes = plant.stays_valid_for(2s);
      EXPECT_TRUE(plant.has_added_link());
      EXPECT_TRUE(words > 0 || bytes < kTableBytes / 4) << bytes;
    }
  }
}

TEST(LargeLinks, AreNotSentAgainAtATakeoverThatFollowsADeploy) {
  Table plant(0);
  plant.add_a_link();
  plant.world.run_for(6s);
  ASSERT_TRUE(plant.has_added_link());
  plant.host(1).crash();
  EXPECT_LT(plant.stays_valid_for(plant.periods(15)), kTableBytes / 4);
}

TEST(LargeLinks, TheirReceiverLeavesAHostThatGetsNoFullPackets) {
  // The last datagram of a transfer is full for some of these.
  for (const std::uint32_t words : {19, 20, 25, 40}) {
    Table plant(words);
    World& world = plant.world;
    world.excuse_deadlines();
    plant.judged = false;
    world.cut(full_packets(world.to(1)), 1h);
    world.run_for(3s);
    EXPECT_FALSE(world.run_until([&] { return !world.machine(kReceiver).driven(); }, 8s)) << words;
  }
}

TEST(Links, StayValidOnAHostThatHasMissedTheirSendersMove) {
  for (const bool dies : {false, true}) {
    const Shape shape{.hosts = 6, .controllers = 2, .clients = 0, .linking = Linking::flagged};
    sim::Setup setup = small_plant(shape, 1);
    setup.plant.controllers[0].seats = {0, 2};
    setup.plant.controllers[1].seats = {1, 3, 4};
    Scenario plant(shape, std::move(setup));
    World& world = plant.world;
    auto outdated = std::make_shared<plant::Plant>(*world.layout());
    outdated->controllers[0].seats = {5, 4};
    world.excuse_deadlines();
    plant.host(3).crash();
    plant.host(3).adopt(outdated);
    plant.host(3).start();
    ASSERT_TRUE(world.run_until([&] { return world.all_at_home(); }, 20s));
    world.run_for(2s);
    world.hold_deadlines();
    dies ? plant.host(1).crash() : plant.host(1).set_presence(replica::Presence::draining);
    ASSERT_TRUE(world.run_until([&] { return world.primary(1) == 3U; }, 2s));
    const auto lapses = [&] { return world.status(1).silent_feeds != 0; };
    EXPECT_FALSE(world.run_until(lapses, 2 * wire::kLinkLease)) << dies;
  }
}

}  // namespace
}  // namespace vplc::sim
