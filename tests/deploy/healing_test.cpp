#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/random.hpp"
#include "deploy/heal/policy.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/placement/placement.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using Names = std::vector<std::string>;

/// The controller "line", and the hosts a, b, c and so on, each in the rack of its letter in
/// `racks`. A capital is a witness.
plant::Plant plant_with(std::string_view racks, std::string_view keys = "") {
  std::string text;
  for (std::size_t host = 0; host < racks.size(); ++host) {
    text += fmt::format("[[host]]\nname = '{}'\naddress = '127.0.0.{}:4100'\nrack = '{}'\n",
                        static_cast<char>('a' + host), host + 1, racks[host]);
    if (std::isupper(racks[host]) != 0) text += "witness = true\n";
  }
  text +=
      fmt::format("[[controller]]\nname = 'line'\nperiod = '10ms'\nprogram = 'x.st'\n{}\n", keys);
  text += "[[controller.segment]]\naddress = '127.0.0.100:4200'\ncouplers = ['2/2']\n";
  return plant::load_text("plant.toml", text, plant::every_controller);
}

/// A plant whose primary takes one step of its members at a time.
struct Site {
  explicit Site(std::string_view racks, std::string_view keys = "")
      : plant(plant_with(racks, keys)) {
    for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) start(host);
    members = {line().seats.begin(), line().seats.end()};
  }

  [[nodiscard]] const plant::Controller& line() const { return plant.controllers[0]; }
  [[nodiscard]] Names hosts() const { return layout_of(plant, line()).preferred(); }
  [[nodiscard]] bool is_up(std::uint32_t host) const { return !sightings.at(host).silent_for; }
  [[nodiscard]] std::ptrdiff_t members_up() const {
    return std::ranges::count_if(members, std::bind_front(&Site::is_up, this));
  }
  [[nodiscard]] std::set<std::string> racks() const {
    std::set<std::string> all;
    for (const std::uint32_t host : line().seats) all.insert(plant.hosts[host].rack);
    return all;
  }
  [[nodiscard]] std::uint32_t stranger() const {
    std::uint32_t host = 0;
    while (line().seat_of(host)) ++host;
    return host;
  }

  void start(std::uint32_t host) {
    sightings[host] = {.offer = {.is_fit = true, .up_ms = 3'600'000}};
  }
  void kill(std::uint32_t host, Duration ago = 10min) {
    sightings[host] = {.silent_for = ago, .is_drained = sightings[host].is_drained};
  }

  [[nodiscard]] Verdict verdict() const {
    std::uint8_t counted = 0;
    for (const std::uint32_t host : members) counted |= bit(line().seat_of(host).value());
    return judge(plant, {line(), posts, counted, waiting_for}, sightings);
  }

  bool heal_once() {
    const std::optional<Change> change = verdict().change;
    if (!change) return false;
    const plant::Controller before = line();
    const std::vector amendments{
        Amendment{"line", 1, ++serial, "a", change->layout, change->posts}};
    EXPECT_THAT(amend(decode_notices(encode(Notices{amendments}))->amendments, plant), SizeIs(1));
    posts = change->posts;
    for (const std::uint32_t host : members)
      EXPECT_EQ(line().seat_of(host), before.seat_of(host)) << "a member keeps its number";
    if (change->newcomer) {
      const Sighting& seen = sightings.at(*change->newcomer);
      EXPECT_TRUE(seen.offer.is_fit && !seen.silent_for && !seen.is_drained);
    }
    return true;
  }

  bool step_members() {
    const auto is_closed = [&](std::uint32_t host) {
      return has_bit(line().closed_seats, *line().seat_of(host));
    };
    for (const std::uint32_t host : line().seats) {
      if (is_closed(host) && !is_up(host) && members.erase(host) > 0) return true;
    }
    for (const std::uint32_t host : line().seats) {
      if (!is_closed(host) && is_up(host) && members.insert(host).second) return true;
    }
    return std::ranges::any_of(line().seats, [&](std::uint32_t host) {
      return is_closed(host) && members.erase(host) > 0;
    });
  }

  /// False if it never comes to rest.
  bool settle() {
    for (int round = 0; round < 200; ++round) {
      const bool has_changed = heal_once();
      if (!step_members() && !has_changed) return true;
    }
    return false;
  }

  plant::Plant plant;
  Sightings sightings;
  std::set<std::uint32_t> members;
  std::vector<Post> posts;
  std::uint64_t serial = 0;
  Duration waiting_for{};
};

TEST(Healing, AHostThatHasBeenGoneLongEnoughIsReplacedInItsRankAndGetsThatBack) {
  Site site("abcdefgh");
  const Names first = site.hosts();
  const std::uint32_t primary = site.line().seats[0];
  site.kill(primary, 10min - 1ms);
  EXPECT_FALSE(site.verdict().change);

  site.kill(primary);
  const Change change = site.verdict().change.value();
  Names next = first;
  next[0] = site.plant.hosts[change.newcomer.value()].name;
  EXPECT_EQ(change.message,
            fmt::format("is to move its seat from {0} to {1}, since {0} has not answered for 10m",
                        first[0], next[0]));
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site.hosts(), next);
  EXPECT_EQ(site.verdict().trouble, "");

  site.start(primary);
  site.sightings[primary].offer.up_ms = 59'999;
  EXPECT_FALSE(site.verdict().change);
  site.start(primary);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site.hosts(), first);
}

TEST(Healing, WithNoSpareLeftItWaitsATenthAsLong) {
  Site site("abcdefgh");
  site.kill(site.line().seats[0], 1min);
  EXPECT_FALSE(site.verdict().change);
  site.kill(site.line().seats[1], 1s);
  EXPECT_TRUE(site.verdict().change);
  site.kill(site.line().seats[0], 59s);
  EXPECT_FALSE(site.verdict().change);
}

TEST(Healing, ADrainedHostKeepsItsSeatsAndGetsNoOthers) {
  Site site("abcdefg");
  const Names first = site.hosts();
  site.sightings[site.line().seats[0]].is_drained = true;
  site.kill(site.line().seats[0], 24h);
  EXPECT_FALSE(site.verdict().change);
  site.sightings[site.stranger()].is_drained = true;
  site.kill(site.line().seats[5]);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site.hosts(), Names(first.begin(), first.end() - 1));
}

TEST(Healing, ANewcomerThatWasNeverUpIsNotAmongTheThreeThatItKeeps) {
  Site site("abcd");
  const std::uint32_t dead = site.line().seats[0];
  const std::uint32_t newcomer = site.line().seats[3];
  site.members.erase(newcomer);
  site.kill(newcomer, 1s);
  site.kill(dead);
  ASSERT_TRUE(site.settle());
  EXPECT_TRUE(site.line().seat_of(dead));
}

TEST(Healing, AMinorityChangesNothing) {
  Site site("abcdefghijkl");
  for (int rank = 1; rank <= 4; ++rank) site.kill(site.line().seats[rank]);
  EXPECT_FALSE(site.verdict().change);
}

TEST(Healing, TheDescriptionSetsItsDelay) {
  const auto delay_of = [](const std::string& line, Level rules = kNewestLevel) {
    const std::string text = line +
                             "\n[[host]]\nname = 'a'\naddress = '127.0.0.1:4100'\n"
                             "[[controller]]\nname = 'line'\nperiod = '10ms'\nprogram = 'x.st'\n";
    return plant::load_text("plant.toml", text, plant::every_controller, plant::resolve_by_system,
                            rules)
        .heal_after;
  };
  EXPECT_EQ(delay_of(""), 10min);
  EXPECT_EQ(delay_of("heal_after = '2h'"), 2h);
  EXPECT_THROW(delay_of("heal_after = 10"), InputError);
  EXPECT_THROW(delay_of("heal_after = '2h'", Level::k0_7), InputError);
}

TEST(Healing, ItIsOffUntilTheUpgradeIsCommitted) {
  Site site("abcdefgh");
  site.plant.level = Level::k0_7;
  site.kill(site.line().seats[0]);
  EXPECT_FALSE(site.verdict().change);
}

TEST(Healing, NamedHostsStayAndRaiseAnAlarm) {
  Site site("abcdefgh", "hosts = ['a', 'b', 'c', 'd']");
  site.kill(0);
  EXPECT_FALSE(site.verdict().change);
  EXPECT_EQ(site.verdict().trouble, "cannot replace a, since its `hosts` name no other");
}

TEST(Healing, ABusyHostGetsALesserRankOrOnlyASeatOfAControllerInDanger) {
  Site site("abcdefg", "scan_cost = '3ms'");
  const std::uint32_t spare = site.stranger();
  double& load = site.sightings[spare].offer.load.cores[0];
  site.kill(site.line().seats[0]);
  const auto rank_of_spare = [&] {
    const Names hosts = site.verdict().change.value().layout.preferred();
    return std::ranges::find(hosts, site.plant.hosts[spare].name) - hosts.begin();
  };
  EXPECT_EQ(rank_of_spare(), 0);
  load = 0.5;
  EXPECT_EQ(rank_of_spare(), 5);
  load = 0.8;
  EXPECT_FALSE(site.verdict().change->newcomer);
  EXPECT_THAT(site.verdict().trouble, HasSubstr("no other host is in service with room"));
  site.kill(site.line().seats[5], 1s);
  EXPECT_EQ(site.verdict().change->newcomer, spare);
  load = 1;
  EXPECT_FALSE(site.verdict().change->newcomer);
}

TEST(Healing, ANewcomerThatNeverTakesItsSeatGivesWayToAnother) {
  Site site("abcdefgh");
  site.kill(site.line().seats[0]);
  const std::string stuck = site.plant.hosts[*site.verdict().change->newcomer].name;
  ASSERT_TRUE(site.heal_once() && site.step_members() && site.heal_once());
  EXPECT_FALSE(site.verdict().change);
  site.waiting_for = 10min;
  ASSERT_TRUE(site.heal_once());
  site.waiting_for = {};
  ASSERT_TRUE(site.settle());
  EXPECT_THAT(site.hosts(), testing::AllOf(SizeIs(6), Not(Contains(stuck))));
}

TEST(Healing, ALostRackIsRegainedByAnyOfItsHosts) {
  Site site("xxxxxxyyyyyy");
  const std::vector<std::uint32_t> first = site.line().seats;
  for (std::uint32_t host = 6; host < 12; ++host) site.kill(host);
  ASSERT_TRUE(site.settle());
  EXPECT_THAT(site.racks(), ElementsAre("x"));
  EXPECT_THAT(site.verdict().trouble, HasSubstr("has lost a rack"));
  std::uint32_t other = 6;
  while (std::ranges::count(first, other) > 0) ++other;
  site.start(other);
  ASSERT_TRUE(site.settle());
  EXPECT_NE(site.plant.hosts[site.line().seats[0]].rack,
            site.plant.hosts[site.line().seats[1]].rack);
  EXPECT_EQ(site.verdict().trouble, "");

  for (std::uint32_t host = 6; host < 12; ++host) {
    if (std::ranges::count(first, host) == 0) site.start(host);
  }
  ASSERT_TRUE(site.settle());
  for (std::size_t rank = 0; rank < first.size(); ++rank)
    EXPECT_EQ(site.plant.hosts[site.line().seats[rank]].rack, site.plant.hosts[first[rank]].rack);
}

TEST(Healing, AWitnessStandsInForNoOtherHostNorAnyOtherForIt) {
  Site site("xxxyyyW");
  site.kill(6);
  EXPECT_FALSE(site.verdict().change);
  EXPECT_THAT(site.verdict().trouble, HasSubstr("lacks g"));

  Site with_two("xxyyVW");
  const std::uint32_t witness = with_two.line().seats.back();
  with_two.kill(with_two.line().seats[0]);
  EXPECT_FALSE(with_two.verdict().change->newcomer);
  with_two.kill(witness);
  ASSERT_TRUE(with_two.settle());
  EXPECT_THAT(with_two.line().seats, SizeIs(4));
  EXPECT_EQ(with_two.line().seats.back(), witness == 4 ? 5 : 4);
}

TEST(Healing, TwelveHostsDieInAnyOrderDownToThree) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Site site(seed % 2 == 0 ? "abcdefghijkl" : "xxxxyyyyzzzz");
    for (int up = 11; up >= 3; --up) {
      std::uint32_t host = 0;
      while (!site.is_up(host = random.next() % 12)) {
      }
      site.kill(host);
      ASSERT_GT(2 * site.members_up(), std::ssize(site.members));
      ASSERT_TRUE(site.settle());
      ASSERT_THAT(site.members, SizeIs(std::min(up, 6)));
      ASSERT_EQ(site.members_up(), std::ssize(site.members));
    }
  }
}

TEST(Healing, AfterAnyFaultsItComesToRestWholeAndAtHomeOnceAllHostsAreBack) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::string racks(3 + random.next() % 10, 'x');
    for (char& rack : racks) rack = static_cast<char>('r' + random.next() % (1 + seed % 5));
    Site site(racks);
    const Names first = site.hosts();
    const std::set<std::string> first_racks = site.racks();
    for (int event = 0; event < 80; ++event) {
      const std::uint32_t host = random.next() % racks.size();
      const plant::Controller before = site.line();
      switch (random.next() % 8) {
        case 0:
          site.kill(host, random.next() % 12 * 1min);
          break;
        case 1:
          site.start(host);
          break;
        case 2:
          site.sightings[host].offer.load.cores[0] = static_cast<double>(random.next() % 12) / 10;
          break;
        case 3:
        case 4:
          site.step_members();
          break;
        default:
          const bool is_minority = 2 * site.members_up() < std::ssize(site.members);
          ASSERT_FALSE(site.heal_once() && is_minority);
      }
      const int staying =
          static_cast<int>(site.line().seats.size()) - std::popcount(site.line().closed_seats);
      ASSERT_GE(staying, 3);
      ASSERT_LE(staying, plant::seats_due(site.plant, site.line()));
    }
    ASSERT_TRUE(site.settle());
    for (std::uint32_t host = 0; host < racks.size(); ++host) site.start(host);
    ASSERT_TRUE(site.settle());
    ASSERT_EQ(site.hosts(), first);
    ASSERT_EQ(site.racks(), first_racks);
    ASSERT_EQ(site.verdict().trouble, "");
  }
}

Amendment first_amendment(Site& site) {
  site.kill(site.line().seats[0]);
  const Change change = site.verdict().change.value();
  return {"line", 5, 1, "b", change.layout, change.posts};
}

TEST(Amendment, ADeployVoidsItOnlyByChangingTheSeatsThatTheHostsToldItOf) {
  Site site("abcdefgh");
  const Amendment amendment = first_amendment(site);
  const auto outlives = [&](Placement next, std::uint64_t number) {
    std::map<std::string, Placement> placements{{"line", std::move(next)}};
    note_new_seats({{"line", amendment.layout}}, number, placements);
    plant::Plant plant = site.plant;
    put(decode_revision(encode(Revision{.placements = placements})).placements.at("line"), plant,
        plant.controllers[0]);
    return !amend({amendment}, plant).empty();
  };
  Placement other = amendment.layout;
  other.closed = 0;
  EXPECT_TRUE(outlives(amendment.layout, 7));
  EXPECT_FALSE(outlives(other, 7));
  EXPECT_TRUE(outlives(other, 0));
}

TEST(Noticeboard, ItKeepsTheLastInAnyOrderGivesOnlyNewsAndOutlastsARestart) {
  const st::TemporaryFolder folder;
  Site site("abcdefgh");
  const Amendment successors = first_amendment(site);
  Amendment unheard = successors;
  --unheard.epoch;
  ++unheard.serial;
  Noticeboard board(folder.path());
  board.take({{unheard, successors}});
  const std::uint64_t stamp = board.stamp();
  board.take({{unheard, successors}});
  board.note_drained("c", true);
  EXPECT_THAT(board.since(stamp).amendments, IsEmpty());
  EXPECT_THAT(board.since(stamp).drains, SizeIs(1));
  board.save();

  Noticeboard again(folder.path());
  EXPECT_THAT(again.since(board.stamp()).amendments,
              ElementsAre(testing::Field(&Amendment::epoch, 5)));
  EXPECT_TRUE(again.is_drained("c"));
  again.note_drained("c", false);
  again.take(board.since(0));
  EXPECT_FALSE(again.is_drained("c"));

  write_file(folder.path() / "amendments", "damaged");
  EXPECT_THAT(Noticeboard(folder.path()).amendments(), IsEmpty());
}

TEST(Noticeboard, ItTakesNoAmendmentFromBeforeTheRunThatASeatKnows) {
  const st::TemporaryFolder folder;
  Site site("abcdefgh");
  Amendment old = first_amendment(site);
  old.birth = 1;
  Noticeboard board(folder.path());
  board.note_birth("line", 2);
  board.take({{old}});
  EXPECT_THAT(board.amendments(), IsEmpty());
  EXPECT_TRUE(board.has_refused("line", old.layout));

  // The primary's answer takes its place on hosts that had no seat to go by.
  Amendment restated = old;
  restated.birth = 2;
  restated.epoch = restated.serial = 1;
  board.take({{restated}});
  EXPECT_FALSE(board.has_refused("line", old.layout));
  Noticeboard stranger(folder.path());
  stranger.take({{old}});
  stranger.take(decode_notices(encode(board.since(0))).value());
  EXPECT_THAT(stranger.amendments(), ElementsAre(testing::Field(&Amendment::birth, 2)));
}

TEST(Noticeboard, ItsFileForgetsWhatADeployHasMadeVoid) {
  const st::TemporaryFolder folder;
  Site site("abcdefgh");
  const Amendment first = first_amendment(site);
  Noticeboard board(folder.path());
  board.take({{first}});
  board.save();
  site.plant.controllers[0].founding = first.layout.founding;
  site.plant.controllers[0].seated_in = first.layout.seated_in + 1;
  board.discard_void(site.plant);
  board.save();
  EXPECT_THAT(Noticeboard(folder.path()).amendments(), IsEmpty());
}

}  // namespace
}  // namespace vplc::deploy
