#include "plant/placement/rooms.hpp"

#include <fmt/format.h>

#include "plant/placement/placement.hpp"
#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Rooms : public Scratch {
 protected:
  /// Each letter is a host in the rack of that name, and `w` is a witness.
  Plant with(std::string_view racks, int controllers, std::string_view keys = "") {
    write_file(folder_ / "p.st", "PROGRAM P END_PROGRAM");
    std::string text;
    for (std::size_t i = 0; i < racks.size(); ++i) {
      text += fmt::format(
          "[[host]]\nname = '{0}{1}'\naddress = '127.0.0.{1}:4100'\nrack = '{0}'\nwitness = {2}\n",
          racks[i], i + 1, racks[i] == 'w');
    }
    for (int i = 0; i < controllers; ++i)
      text += fmt::format("[[controller]]\nname = 'k{}'\nperiod = '10ms'\nprogram = 'p.st'\n{}\n",
                          i, keys);
    return described(text);
  }

  static std::string racks_of(const Plant& plant, const Controller& controller) {
    std::string racks;
    for (const std::uint32_t host : controller.seats) racks += plant.hosts[host].rack;
    return racks;
  }
};

TEST_F(Rooms, EachControllerHasBothRoomsAndThenTheWitness) {
  for (const auto& [hosts, seats] : {std::pair{"awb", "abw"},
                                     {"waaabbb", "aabbw"},
                                     {"aaaaaabbww", "aabbw"},
                                     {"aaaabw", "aabw"}}) {
    const Plant plant = with(hosts, 24);
    for (const Controller& controller : plant.controllers) {
      std::string racks = racks_of(plant, controller);
      EXPECT_NE(racks[0], racks[1]);
      EXPECT_EQ(racks.back(), 'w');
      EXPECT_NE(racks[usual_standbys(controller)], 'w');
      std::ranges::sort(racks);
      EXPECT_EQ(racks, seats);
      EXPECT_EQ(seats_due(plant, controller), racks.size());
    }
    EXPECT_THAT(losses_of_racks(plant), IsEmpty());
  }
}

TEST_F(Rooms, AWitnessIsNeverCountedAsACopy) {
  const Plant named = with("abw", 1, "hosts = ['w3', 'b2', 'a1']\nstandbys = 2");
  EXPECT_EQ(racks_of(named, named.controllers[0]), "baw");
  EXPECT_EQ(usual_standbys(named.controllers[0]), 1U);
  const Plant alone = with("abw", 6, "standbys = 0");
  for (const Controller& each : alone.controllers)
    EXPECT_THAT(racks_of(alone, each), testing::AnyOf("a", "b"));
  EXPECT_THAT([&] { with("abw", 1, "hosts = ['a1', 'w3']"); }, refuses("a witness runs no copy"));
  EXPECT_THAT([&] { with("aw", 1); }, refuses("needs two hosts"));
}

TEST_F(Rooms, EachControllerThatARoomWouldStopIsNamed) {
  EXPECT_THAT(losses_of_racks(with("aab", 2)),
              ElementsAre(testing::StartsWith("the loss of rack a can stop k0, k1. Add a host")));
  EXPECT_THAT(losses_of_racks(with("aabbw", 2, "hosts = ['b3', 'b4', 'w5']")),
              ElementsAre("the loss of rack b can stop k0, k1"));
  EXPECT_THAT(losses_of_racks(with("aabbcc", 6)), IsEmpty());
}

}  // namespace
}  // namespace vplc::plant
