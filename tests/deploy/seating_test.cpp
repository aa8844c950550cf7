#include "deploy/plan/seating.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/bits.hpp"
#include "base/random.hpp"
#include "deploy/plan/reshaping.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using Names = std::vector<std::string>;

/// A host for each letter, and the controller "line".
std::string describe(std::string_view hosts, std::string_view keys = "") {
  std::string text;
  for (const char host : hosts)
    text += fmt::format("[[host]]\nname = '{}'\naddress = '127.0.0.{}:4100'\n", host, +host);
  return text +
         fmt::format("[[controller]]\nname = 'line'\nperiod = '10ms'\nprogram = 'x.st'\n{}", keys);
}

struct Site {
  explicit Site(const std::string& text)
      : plant(plant::load_text("plant.toml", text, plant::every_controller)),
        line(placement_of(plant, plant.controllers[0])) {}

  /// By way of a stored revision.
  Reshaping deploy(const std::string& text, const Resizing& resizing = {}) {
    plant::Plant next = read_beside(plant, text, plant::every_controller);
    Reshaping change = reshape(plant, {{"line", line}}, next, resizing);
    const Revision stored =
        decode_revision(encode(Revision{.description = text, .placements = change.placements}));
    line = stored.placements.at("line");
    EXPECT_EQ(line, change.placements.at("line"));
    plant = plant_of(stored, plant, plant::every_controller);
    return change;
  }

  plant::Plant plant;
  Placement line;
};

TEST(Seating, ANewcomerStandsBesideTheSeatThatItReplacesUntilThatIsNoMember) {
  const Placement first{{"a", "b", "c"}};
  const Placement beside = step_towards(first, {"a", "d", "b"}, 0b111);
  EXPECT_THAT(beside.seats, ElementsAre("a", "b", "c", "d"));
  EXPECT_THAT(beside.preferred(), ElementsAre("a", "d", "b", "c"));
  EXPECT_EQ(beside.closed, 0b0100);
  EXPECT_EQ(beside.uncounted, 0b1000);
  EXPECT_EQ(beside.founding, plant::Plant::founding_of(first.seats));

  EXPECT_EQ(step_towards(beside, {"a", "d", "b"}, std::nullopt), beside);
  EXPECT_EQ(step_towards(beside, {"a", "d", "b"}, 0b1111).seats, beside.seats);
  const Placement last = step_towards(beside, {"a", "d", "b"}, 0b1011);
  EXPECT_THAT(last.seats, ElementsAre("a", "b", "", "d"));
  EXPECT_EQ(last.closed, 0);
  EXPECT_EQ(last.founding, beside.founding);
}

TEST(Seating, AnotherOrderChangesNoMember) {
  const Placement next = step_towards({{"a", "b", "c"}}, {"c", "b", "a"}, 0b111);
  EXPECT_THAT(next.preferred(), ElementsAre("c", "b", "a"));
  EXPECT_EQ(next.founding, 0);
}

TEST(Seating, LeadsToAnyHostsAndNeverWantsTooFewOrRenumbersOne) {
  Random random(1);
  Placement now{{"a", "b", "c"}};
  for (int move = 0; move < 500; ++move) {
    Names hosts;
    for (const std::size_t count = 1 + random.below(kMaxSeats); hosts.size() < count;) {
      const std::string host(1, static_cast<char>('a' + random.below(16)));
      if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
    }
    const std::size_t fewest = std::min({now.preferred().size(), hosts.size(), kMaxSeats - 1});
    for (int rounds = 0; now.preferred() != hosts; ++rounds) {
      ASSERT_LT(rounds, 20);
      std::uint8_t members = 0;
      for (std::size_t seat = 0; seat < now.seats.size(); ++seat)
        members |= now.seats[seat].empty() ? 0 : bit(seat) & ~std::uint64_t{now.closed};
      const Placement next = step_towards(now, hosts, members);
      for (const std::size_t seat : Bits(std::uint64_t{members}))
        ASSERT_EQ(next.seats[seat], now.seats[seat]);
      ASSERT_GE(next.preferred().size() - std::popcount(next.closed), fewest);
      now = next;
    }
  }
}

TEST(Seating, APlantGrowsAndShrinksAndEndsNoRun) {
  Site site(describe("abc"));
  for (const std::string_view hosts : {"abcd", "abcdefghi", "cdefghi", "ghij", "hij", "ij"}) {
    const Reshaping change = site.deploy(describe(hosts));
    EXPECT_THAT(change.rebuilt, IsEmpty());
    EXPECT_THAT(change.bereft, IsEmpty());
    EXPECT_EQ(site.line.preferred().size(), std::min<std::size_t>(hosts.size(), 6));
    EXPECT_EQ(site.deploy(describe(hosts)).text, "");
  }
}

TEST(Seating, OtherPinnedHostsEndNoRun) {
  Site site(describe("abcdef", "hosts = ['a', 'b', 'c']"));
  const Reshaping change = site.deploy(describe("abcdef", "hosts = ['f', 'e']"));
  EXPECT_THAT(site.line.preferred(), ElementsAre("f", "e"));
  EXPECT_THAT(change.reseated, ElementsAre("line"));
  EXPECT_THAT(change.rebuilt, IsEmpty());
  EXPECT_THAT(change.bereft, IsEmpty());
}

TEST(Seating, AnEmptySeatFromBeforeTheCommitCountsUntilThePrimaryHasRemovedIt) {
  Site site(describe("abc"));
  site.line = {{"a", "", "b", "c"}};
  EXPECT_THAT(site.deploy(describe("abc")).text,
              testing::HasSubstr("its empty seats cease to count"));
  EXPECT_EQ(site.line.uncounted, 0);
  EXPECT_NE(site.line.founding, 0);
  site.deploy(describe("abcd"));
  EXPECT_THAT(site.line.seats, ElementsAre("a", "", "b", "c", "d"));
}

const std::string kDevice =
    "[[controller.device]]\nname = 'io'\n[controller.device.modbus]\naddress = "
    "'127.0.1.1:502'\nread = { table = 'holding_registers', first = 0, count = 1 }\n";

TEST(Seating, StockDevicesGetFourHosts) {
  Site site(describe("abc", kDevice));
  site.deploy(describe("abcd", kDevice));
  site.deploy(describe("abcdef", kDevice));
  EXPECT_THAT(site.line.preferred(), UnorderedElementsAre("a", "b", "c", "d"));
  EXPECT_EQ(Site(describe("abcdef", kDevice)).line.seats.size(), 4);
}

const std::string kWitness = "[[host]]\nname = 'w'\naddress = '127.0.0.9:4100'\nwitness = true\n";

TEST(Seating, ASecondStandbyForStockDevicesEndsNoRunAndLeavesTheTieBreakerARack) {
  const auto in_racks = [](const std::string& keys) {
    std::string text = describe("abcd", keys + kDevice);
    text.insert(text.find("name = 'c'"), "rack = 'r'\n");
    text.insert(text.find("name = 'd'"), "rack = 'r'\n");
    return text;
  };
  Site site(in_racks("standbys = 1\n"));
  site.line = arrived_at(site.line, {"a", "b", "c", "d"});
  put(site.line, site.plant, site.plant.controllers[0]);
  const Reshaping change = site.deploy(in_racks(""));
  EXPECT_THAT(change.text, testing::HasSubstr("standbys = 2"));
  EXPECT_THAT(change.rebuilt, IsEmpty());
  EXPECT_THAT(change.reseated, IsEmpty());
  EXPECT_THAT(site.line.preferred(), ElementsAre("a", "c", "d", "b"));
  EXPECT_EQ(site.deploy(in_racks("")).text, "");
}

TEST(Seating, ASecondStandbyForStockDevicesGetsASeatBesideAWitness) {
  Site site(kWitness + describe("abcd", kDevice));
  const Names before = site.line.preferred();
  ASSERT_EQ(before.size(), 3);
  EXPECT_THAT(site.deploy(kWitness + describe("abcd", "standbys = 2\n" + kDevice)).rebuilt,
              IsEmpty());
  EXPECT_THAT(site.line.preferred(), ElementsAre(before[0], before[1], testing::_, "w"));
}

TEST(Seating, AHealedControllerGetsAWitnessOrAHostThatIsAdded) {
  Site site(describe("abcd"));
  site.line = arrived_at(site.line, {"a", "b", "c"});
  put(site.line, site.plant, site.plant.controllers[0]);
  site.deploy(describe("abce"), {.healed = {"line"}});
  EXPECT_THAT(site.line.preferred(), UnorderedElementsAre("a", "b", "c", "e"));

  Site whole(describe("abcd"));
  whole.deploy(kWitness + describe("abcd"), {.healed = {"line"}});
  EXPECT_THAT(whole.line.preferred(), UnorderedElementsAre("a", "b", "c", "d", "w"));
}

TEST(Seating, AControllerThatIsAddedAgainGetsTheWitnessButNeverRunsOnIt) {
  Site site(describe("abcd"));
  site.plant = Site(kWitness + describe("abcd")).plant;
  site.plant.controllers.clear();
  site.deploy(kWitness + describe("abcd"));
  EXPECT_THAT(site.line.preferred(), UnorderedElementsAre("a", "b", "c", "d", "w"));

  Site lone(describe("z", "standbys = 0"));
  lone.plant = Site(describe("x")).plant;
  lone.plant.controllers.clear();
  lone.deploy(kWitness + describe("xy", "standbys = 0"));
  EXPECT_THAT(lone.line.preferred(), ElementsAre(testing::Ne("w")));
}

}  // namespace
}  // namespace vplc::deploy
