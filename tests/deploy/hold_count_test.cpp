#include "deploy/rollout/hold_count.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace vplc::deploy {
namespace {

using testing::ElementsAre;

/// Each letter is a host, and the controller has a seat on all of them.
plant::Plant plant_of(std::string_view hosts) {
  std::string text;
  for (const char name : hosts)
    text += fmt::format("[[host]]\nname = '{}'\naddress = '127.0.0.{}:4100'\n", name, int{name});
  text += "[[controller]]\nname = 'line'\nperiod = '10ms'\nprogram = 'x.st'\n";
  plant::Plant plant = plant::load_text("plant.toml", text, plant::every_controller);
  plant.controllers[0].seats.clear();
  plant.controllers[0].seat_numbers.clear();
  for (std::uint32_t host = 0; host < hosts.size(); ++host)
    plant.controllers[0].seats.push_back(host);
  return plant;
}

/// As it comes from a host. The members are those since that cycle.
SeatView view(std::string_view layout, std::string_view members, wire::Cycle cycle,
              std::string_view former = "", std::uint64_t birth = 1) {
  SeatView seen{{.birth = birth, .since = {wire::Epoch{cycle == 0 ? 0U : 8U}, cycle}}};
  wire::Members& list = seen.membership.members;
  for (std::size_t place = 0; place < layout.size(); ++place) {
    seen.laid_out.insert(list.hosts[place] = plant::controller_id(layout.substr(place, 1)));
    if (members.find(layout[place]) != std::string_view::npos) list.seats |= bit(place);
    if (former.find(layout[place]) != std::string_view::npos) list.former |= bit(place);
  }
  return decode_seat_view(encode(seen)).value();
}

struct Counted {
  Counted(std::string_view hosts, const std::vector<SeatView>& views)
      : plant(plant_of(hosts)), count(plant, plant.controllers[0]) {
    for (const SeatView& each : views) count.take(each);
  }

  plant::Plant plant;
  HoldCount count;
};

TEST(HoldCount, NewcomersDoNotCount) {
  const Counted all("abcdefg", {view("abcdefg", "abc", 0)});
  EXPECT_FALSE(all.count.are_enough({2, 3, 4, 5, 6}));
  EXPECT_TRUE(all.count.are_enough({1, 2}));
}

TEST(HoldCount, FormerMembersDoNotCountInWhicheverOrderTheyAnswer) {
  const SeatView before = view("abcdef", "abc", 5);
  const SeatView after = view("abcdef", "def", 9);
  for (const auto& views : {std::vector{before, after}, std::vector{after, before}}) {
    const Counted all("abcdef", views);
    EXPECT_FALSE(all.count.are_enough({0, 1, 2, 3}));
    EXPECT_TRUE(all.count.are_enough({3, 4}));
  }
}

TEST(HoldCount, AStepNeedsMostOfBothSets) {
  const Counted all("abcd", {view("abcd", "abcd", 5, "abc")});
  EXPECT_FALSE(all.count.are_enough({0, 1}));
  EXPECT_TRUE(all.count.are_enough({0, 1, 3}));
}

TEST(HoldCount, TheMembersOfAnEarlierBirthDoNotCount) {
  const Counted all("abcde", {view("abcde", "abc", 9), view("abcde", "ade", 0, "", 2)});
  EXPECT_FALSE(all.count.are_enough({0, 1, 2}));
  EXPECT_TRUE(all.count.are_enough({3, 4}));
}

TEST(HoldCount, OneOrTwoMembersNeedTheWholeLayout) {
  const Counted all("abc", {view("abc", "a", 0)});
  EXPECT_FALSE(all.count.are_enough({0, 1}));
  EXPECT_TRUE(all.count.are_enough({0, 1, 2}));
}

TEST(HoldCount, ItAsksMembersThatThisMachineGivesNoSeat) {
  plant::Plant plant = plant_of("abcd");
  plant.controllers[0].seats = {0};
  HoldCount count(plant, plant.controllers[0]);
  EXPECT_FALSE(count.are_enough({}));
  count.take(view("abcd", "abd", 5));
  EXPECT_THAT(count.hosts_to_ask(), ElementsAre(0, 1, 3));
  EXPECT_FALSE(count.are_enough({0}));
}

TEST(HoldCount, AMemberThatThePlantLacksIsADoubtUnlessTheHostsLackItToo) {
  SeatView seen = view("abcd", "abcd", 5);
  EXPECT_TRUE(Counted("abc", {seen}).count.lacks_a_member());
  seen.laid_out.erase(plant::controller_id("d"));
  EXPECT_FALSE(Counted("abc", {seen}).count.lacks_a_member());
}

}  // namespace
}  // namespace vplc::deploy
