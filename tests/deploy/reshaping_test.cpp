#include "deploy/plan/reshaping.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "deploy/plan/overload.hpp"
#include "deploy/plan/sharing.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

/// A host for each letter. Controller `i` is called "line-i", and `keys` goes into each.
std::string describe(std::string_view hosts, int controllers, std::string_view keys = "") {
  std::string text;
  for (const char host : hosts) {
    text += fmt::format("[[host]]\nname = '{}'\naddress = '127.0.0.{}:4100'\nrack = 'r{}'\n", host,
                        +host, host % 3);
  }
  for (int index = 0; index < controllers; ++index) {
    text += fmt::format(
        "[[controller]]\nname = 'line-{}'\nperiod = '{}ms'\nprogram = 'x.st'\n{}\n"
        "[[controller.segment]]\naddress = '127.0.1.1:{}'\ncouplers = '1/1'\n",
        index, index % 2 == 0 ? 10 : 100, keys, 4200 + index);
  }
  return text;
}

class Reshape : public testing::Test {
 protected:
  void begin(const std::string& text) {
    plant_ = plant::load_text("plant.toml", text, plant::every_controller);
    for (const plant::Controller& controller : plant_.controllers) {
      placements_[controller.name] = placement_of(plant_, controller);
    }
  }

  Reshaping change_to(const std::string& text) {
    plant::Plant next = read_beside(plant_, text, plant::every_controller);
    next.level = level_;
    Reshaping change = reshape(plant_, placements_, next);
    placements_ = change.placements;
    const Revision revision{.description = text, .placements = placements_};
    plant_ = plant_of(decode_revision(encode(revision)), plant_, plant::every_controller);
    return change;
  }

  /// Gives the added hosts their share.
  std::vector<Move> grow_to(const std::string& text) {
    const Reshaping change = change_to(text);
    std::vector<Move> moves = share_out(plant_, placements_, change.added_hosts,
                                        [](const auto&, const auto&) { return true; });
    carry_out(moves, placements_, plant_);
    EXPECT_EQ(change_to(text).text, "");
    return moves;
  }

  /// For each host, how many controllers of that period have it at that place in their order.
  std::vector<int> counts_at(std::size_t place, Duration period) const {
    std::vector<int> counts(plant_.hosts.size());
    for (const plant::Controller& each : plant_.controllers) {
      if (each.period == period) ++counts[each.seats[place]];
    }
    return counts;
  }

  Names seats() const { return placements_.at("line-0").seats; }

  Level level_ = kNewestLevel;
  plant::Plant plant_;
  std::map<std::string, Placement> placements_;
};

/// Before an upgrade is committed. seating_test.cpp has what holds afterwards.
class FixedSeats : public Reshape {
 protected:
  FixedSeats() { level_ = Level::k0_7; }
};

TEST_F(Reshape, AStoredBasedNumberIsStillItsBaseAndAComment) {
  begin(describe("abc", 1));
  change_to(describe("abc", 1, "model_seed = 16#FF"));
  EXPECT_EQ(plant_.controllers[0].model.seed, 16U);
}

TEST_F(Reshape, NewControllersAndHostsMoveNothingElse) {
  begin(describe("abcdefghij", 100));
  const plant::Plant before = plant_;
  const Reshaping change = change_to(describe("abcdefghijk", 104));
  EXPECT_THAT(change.reseated, IsEmpty());
  EXPECT_THAT(change.rebuilt, IsEmpty());
  for (std::size_t index = 0; index < 100; ++index) {
    EXPECT_EQ(shape_of(plant_, plant_.controllers[index]),
              shape_of(before, before.controllers[index]));
    EXPECT_EQ(plant_.controllers[index].phase, before.controllers[index].phase);
  }
  for (const std::string& name : change.added) EXPECT_EQ(placements_.at(name).preferred()[0], "k");
}

TEST_F(Reshape, ARemovedHostHasOneSuccessorAndNoOtherHostChanges) {
  begin(describe("abcdefghij", 100));
  const auto before = placements_;
  EXPECT_THAT(change_to(describe("abdefghij", 100)).need_stop, IsEmpty());
  for (const auto& [name, old] : before) {
    const Names now = placements_.at(name).preferred();
    EXPECT_EQ(now.size(), old.seats.size());
    for (const std::string& host : now) EXPECT_EQ(std::ranges::count(now, host), 1);
    for (std::size_t seat = 0; seat < old.seats.size(); ++seat)
      EXPECT_EQ(placements_.at(name).seats[seat] == old.seats[seat], old.seats[seat] != "c");
  }
}

TEST_F(Reshape, PinnedControllersGainNoHost) {
  begin(describe("abc", 12, "hosts = ['a', 'b', 'c']"));
  EXPECT_THAT(grow_to(describe("abcd", 12, "hosts = ['a', 'b', 'c']")), IsEmpty());
  EXPECT_THAT(seats(), ElementsAre("a", "b", "c"));
}

TEST_F(Reshape, AControllerThatGivesUpItsStandbysKeepsItsUsualPrimary) {
  begin(describe("abc", 1, "hosts = ['c', 'a', 'b']"));
  change_to(describe("abc", 1, "standbys = 0"));
  EXPECT_THAT(placements_.at("line-0").preferred(), ElementsAre("c"));
}

TEST_F(FixedSeats, OnlyTheSeatsOfARemovedHostChange) {
  begin(describe("abcdefghij", 100));
  const auto before = placements_;
  EXPECT_THAT(change_to(describe("abdefghij", 100)).need_stop, IsEmpty());
  for (const auto& [name, old] : before) {
    const Names& now = placements_.at(name).seats;
    ASSERT_EQ(now.size(), old.seats.size());
    for (std::size_t seat = 0; seat < now.size(); ++seat) {
      EXPECT_EQ(now[seat] == old.seats[seat], old.seats[seat] != "c");
      EXPECT_EQ(std::ranges::count(now, now[seat]), 1);
      EXPECT_NE(now[seat], "");
    }
  }
}

TEST_F(FixedSeats, ASeatWithNoSuccessorKeepsItsNumber) {
  begin(describe("abc", 1, "hosts = ['a', 'b', 'c']"));
  EXPECT_THAT(change_to(describe("bc", 1)).need_stop, IsEmpty());
  EXPECT_THAT(seats(), ElementsAre("", "b", "c"));
  EXPECT_EQ(plant_.controllers[0].host_at(0), std::nullopt);
  EXPECT_EQ(plant_.controllers[0].host_at(2), plant_.host_index("c"));
  EXPECT_THAT(change_to(describe("bcd", 1, "hosts = ['b', 'c', 'd']")).need_stop, IsEmpty());
  EXPECT_THAT(seats(), ElementsAre("d", "b", "c"));
  EXPECT_EQ(change_to(describe("bcd", 1, "hosts = ['b', 'c', 'd']")).text, "");
}

TEST_F(FixedSeats, NewHostsNeverGetAMajorityOfSeatsAtOnce) {
  begin(describe("abcde", 1));
  change_to(describe("abc", 1));
  EXPECT_THAT(change_to(describe("abxyz", 1)).need_stop, IsEmpty());
  EXPECT_THAT(seats(), testing::Contains("").Times(1));
  change_to(describe("abxyz", 1));
  EXPECT_THAT(seats(), testing::UnorderedElementsAre("a", "b", "x", "y", "z"));
}

TEST_F(Reshape, AControllerThatReturnsHasItsOldSeats) {
  begin(describe("abcdefghij", 40));
  const Names old = placements_.at("line-39").seats;
  EXPECT_THAT(change_to(describe("abcdefghij", 39)).removed, ElementsAre("line-39"));
  EXPECT_THAT(change_to(describe("abcdefghijk", 40)).returned, ElementsAre("line-39"));
  EXPECT_EQ(placements_.at("line-39").seats, old);
}

TEST_F(Reshape, AddedHostsTakeTheirShareFromSparesAndRacksStayApart) {
  using namespace std::chrono_literals;
  begin(describe("abcdefghi", 220));
  const plant::Plant before = plant_;
  EXPECT_EQ(grow_to(describe("abcdefghijk", 220)).size(), 110);
  for (const Duration period : {10ms, 100ms}) {
    EXPECT_THAT(counts_at(0, period), testing::Each(10));
    EXPECT_THAT(counts_at(1, period),
                testing::Each(testing::AllOf(testing::Ge(8), testing::Le(12))));
    // Each rack holds one copy of every controller, and c's rack has gained no host.
    for (std::size_t host = 0; host < plant_.hosts.size(); ++host) {
      EXPECT_NEAR(10 + counts_at(1, period)[host] + counts_at(2, period)[host],
                  110.0 / (host % 3 == 2 ? 3 : 4), 4);
    }
  }
  for (std::size_t index = 0; index < 220; ++index) {
    const plant::Controller& old = before.controllers[index];
    const plant::Controller& now = plant_.controllers[index];
    EXPECT_EQ(now.host_at(0), old.seats[0]);
    EXPECT_EQ(now.host_at(1), old.seats[1]);
    EXPECT_EQ(now.host_at(2), old.seats[2]);
    EXPECT_EQ(now.seats.size(), old.seats.size());
    std::set<std::string> racks;
    for (const std::uint32_t host : std::span(now.seats).first(3))
      racks.insert(plant_.hosts[host].rack);
    EXPECT_EQ(racks.size(), 3);
  }
}

TEST_F(Reshape, WithOneStandbyAnAddedHostTakesNoSecond) {
  begin(describe("abcdefghi", 220, "standbys = 1"));
  EXPECT_EQ(grow_to(describe("abcdefghijk", 220, "standbys = 1")).size(), 80);
}

TEST_F(Reshape, AFourthHostTakesSeatsFromStandbys) {
  using namespace std::chrono_literals;
  begin(describe("abc", 24));
  const plant::Plant before = plant_;
  for (const Move& move : grow_to(describe("abcd", 24))) {
    const plant::Controller& old = before.controllers[before.controller_index(move.controller)];
    EXPECT_NE(move.giver, before.hosts[old.seats[0]].name);
  }
  EXPECT_THAT(counts_at(0, 10ms), testing::Each(3));
  EXPECT_GE(counts_at(1, 10ms)[3] + counts_at(2, 10ms)[3], 3);
}

TEST_F(Reshape, TheSecondStandbyComesAndGoesWithNoStop) {
  begin(describe("abc", 1, "standbys = 1"));
  const plant::Build shape = shape_of(plant_, plant_.controllers[0]);
  const Reshaping change = change_to(describe("abc", 1));
  EXPECT_EQ(change.text, "> controller line-0: standbys = 2\n");
  EXPECT_THAT(change.rebuilt, IsEmpty());
  EXPECT_THAT(change.need_stop, IsEmpty());
  // Hosts of release 0.3.0 read the same description as one standby, and must agree.
  EXPECT_EQ(shape_of(plant_, plant_.controllers[0]), shape);
}

TEST_F(FixedSeats, PinnedControllersAndThoseWithNoSpareDoNotMove) {
  begin(describe("abc", 12, "hosts = ['a', 'b', 'c']"));
  EXPECT_THAT(grow_to(describe("abcd", 12, "hosts = ['a', 'b', 'c']")), IsEmpty());
  begin(describe("ab", 12));
  EXPECT_THAT(grow_to(describe("abc", 12)), IsEmpty());
}

TEST_F(Reshape, PinnedHostsChangeTheirOrderAndKeepTheirNumbers) {
  begin(describe("abc", 1, "hosts = ['a', 'b']"));
  const Reshaping change = change_to(describe("abc", 1, "hosts = ['b', 'a']"));
  EXPECT_EQ(change.text, "> controller line-0: prefers b, a\n");
  EXPECT_THAT(plant_.controllers[0].seats, ElementsAre(1, 0));
  EXPECT_THAT(plant_.controllers[0].numbered_seats(), ElementsAre(0, 1));
}

TEST_F(Reshape, TheNextDeployOpensSeatsThatWereLeftClosed) {
  begin(describe("abc", 1));
  const std::vector<Move> moves{{.controller = "line-0", .giver = seats()[2]}};
  ASSERT_TRUE(close_seats({}, moves, placements_));
  const Revision closing{.description = describe("abc", 1), .placements = placements_};
  EXPECT_EQ(decode_revision(encode(closing)).placements.at("line-0").closed, 0b100);
  EXPECT_THAT(change_to(describe("abc", 1)).text, testing::HasSubstr("left closed"));
  EXPECT_EQ(plant_.controllers[0].closed_seats, 0);
}

TEST_F(Reshape, TheSeatsOfARemovedHostAreClosedFirst) {
  begin(describe("abc", 1, "hosts = ['a', 'b', 'c']"));
  auto closing = placements_;
  ASSERT_TRUE(close_seats(change_to(describe("acd", 1)), {}, closing));
  EXPECT_THAT(closing.at("line-0").seats, ElementsAre("a", "b", "c"));
  EXPECT_EQ(closing.at("line-0").closed, 0b010);
}

TEST_F(Reshape, AControllerThatReturnsWithoutOneOfItsHostsMayLoseValues) {
  begin(describe("abcd", 2));
  change_to(describe("abcd", 1));
  change_to(describe("abc", 1));
  EXPECT_THAT(change_to(describe("abc", 2)).bereft, ElementsAre("line-1"));
}

TEST_F(Reshape, ARevisionInTheSecondFormatHasNoOrderOfItsOwn) {
  const std::string stored =
      R"({"accepts_loss":false,"controllers":{},"description":"x","format":2,"number":1,)"
      R"("placements":{"line":{"period_class":0,"phase_ns":5,"pinned":[],"seats":["a","","b"]}},)"
      R"("texts":[],"time":"","user":""})"
      "\n";
  Revision revision = decode_revision(stored);
  EXPECT_THAT(revision.placements.at("line").preferred(), ElementsAre("a", "b"));
  revision.placements.at("line").prefer({"b", "a"});
  EXPECT_THAT(decode_revision(encode(revision)).placements.at("line").order, ElementsAre(2, 0, 1));
}

TEST_F(Reshape, TheFirstHostBeyondLoopbackNeedsAStop) {
  begin(describe("abc", 1));
  const std::string addition = "[[host]]\nname = 'z'\naddress = '192.0.2.1:1'\n";
  EXPECT_EQ(change_to(addition + describe("abc", 1)).need_stop.size(), 1);
}

TEST_F(FixedSeats, WhatWouldBreakAMajorityOrRenumberSeatsEndsTheRun) {
  const std::string pair = describe("abcd", 1, "hosts = ['a', 'b']");
  const std::vector<std::tuple<std::string, std::string, bool>> changes{
      {describe("abc", 1), describe("ade", 1), true},
      {describe("abcd", 1), describe("ab", 1), true},
      {describe("ab", 1), describe("a", 1), true},
      {describe("abc", 1), describe("abc", 1, "standbys = 0"), true},
      {describe("abcdefghij", 1, "standbys = 0"), describe("abcdefghij", 1), false},
      {pair, describe("abcd", 1, "hosts = ['a', 'c']"), true},
      {pair, describe("abcd", 1, "hosts = ['c', 'd']"), true},
      {pair, describe("abcd", 1, "hosts = ['c', 'b', 'a']"), false}};
  for (const auto& [from, to, loses_a_host] : changes) {
    SCOPED_TRACE(to);
    begin(from);
    const Reshaping change = change_to(to);
    EXPECT_THAT(change.rebuilt, ElementsAre("line-0"));
    EXPECT_THAT(change.reseated, ElementsAre("line-0"));
    EXPECT_EQ(change.bereft.size(), loses_a_host ? 1 : 0);
    EXPECT_EQ(change_to(to).text, "");
  }
}

TEST_F(FixedSeats, NoCopyOutlivesARelocation) {
  begin(describe("abc", 1, "hosts = ['a', 'b']"));
  change_to(describe("abc", 1, "hosts = ['a', 'c']"));
  EXPECT_THAT(seats(), ElementsAre("c", "a"));
  EXPECT_THAT(placements_.at("line-0").preferred(), ElementsAre("a", "c"));
}

TEST_F(FixedSeats, AControllerThatGivesUpItsStandbysStaysOnItsUsualPrimary) {
  begin(describe("abc", 1, "hosts = ['c', 'a', 'b']"));
  change_to(describe("abc", 1, "standbys = 0"));
  EXPECT_THAT(seats(), ElementsAre("c"));
}

TEST_F(Reshape, AFasterControllerMayNotJoinAThreadWhoseScansAreLongerThanItsPeriod) {
  const auto controller = [](std::string_view name, std::string_view keys, int port) {
    return fmt::format(
        "[[controller]]\nname = '{}'\nprogram = 'x.st'\n{}\n"
        "[[controller.segment]]\naddress = '127.0.1.1:{}'\ncouplers = '1/1'\n",
        name, keys, port);
  };
  const std::string slow =
      describe("abcdef", 0) +
      controller("slow", "period = '2s'\nscan_cost = '500ms'\nhosts = ['a', 'b', 'c']", 4200);
  const auto flaws_beside_it = [&](std::string_view keys) {
    placements_.clear();
    begin(slow);
    const plant::Plant before = plant_;
    change_to(slow + controller("fast", keys, 4201));
    EXPECT_THAT(new_flaws(plant_, plant_), IsEmpty());
    return new_flaws(before, plant_);
  };
  EXPECT_THAT(flaws_beside_it("period = '40ms'\nhosts = ['a', 'b', 'c']"),
              ElementsAre(testing::HasSubstr("a scan of slow takes 500.00ms, and holds up fast")));
  EXPECT_THAT(flaws_beside_it("period = '40ms'\nhosts = ['d', 'e', 'f']"), IsEmpty());
  EXPECT_THAT(flaws_beside_it("period = '1500ms'\nhosts = ['a', 'b', 'c']"), IsEmpty());
}

}  // namespace
}  // namespace vplc::deploy
