// A rack's cut reaches its links one by one. No line may stop, whichever copy is in that rack.
#include "plant/placement/placement.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr Shape kShape{
    .hosts = 9, .controllers = 45, .standbys = 2, .couplers = 1, .period = 100ms, .clients = 0};
constexpr Duration kSpread = 250ms;

Setup placed(Setup setup) {
  for (plant::Controller& controller : setup.plant.controllers) controller.seats.clear();
  plant::assign_seats(setup.plant);
  plant::assign_timing(setup.plant);
  return setup;
}

/// Each link between the rack and another machine is cut at a time of its own.
void cut_link_by_link(World& world, std::uint32_t rack, bool both_ways) {
  std::uint64_t hosts = 0;
  for (std::uint32_t host = rack; host < world.host_count(); host += 3) hosts |= bit(host);
  std::map<std::pair<const Node*, const Node*>, Duration> times;
  const auto is_lost = [&world, both_ways, times, began = world.now(),
                        crosses = world.around(hosts)](const Packet& packet) mutable {
    if (!crosses(packet)) return false;
    std::pair link(packet.from, packet.to);
    if (both_ways && link.first->name > link.second->name) std::swap(link.first, link.second);
    if (!times.contains(link)) times[link] = began + between(world.random(), {}, kSpread);
    return world.now() >= times[link];
  };
  world.cut(is_lost, 2s);
}

TEST(RackCut, ACutThatComesLinkByLinkStopsNoLine) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant(kShape, placed(small_plant(kShape, seed)));
    plant.world.excuse_deadlines();
    cut_link_by_link(plant.world, seed % 3, seed % 2 == 0);
    plant.world.run_for(3s);
    for (std::uint32_t i = 0; i < kShape.controllers; ++i)
      EXPECT_EQ(plant.world.machine(i).trips(), 0U) << i;
  }
}

TEST(RackCut, TwoDeathsInOtherRacksStillTripNothing) {
  for (const std::uint32_t survivor : {0, 1, 2}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      Scenario plant({.standbys = 2, .period = 100ms, .clients = 0}, seed);
      plant.host((survivor + 1) % 3).crash();
      plant.run_periods(0.3 * static_cast<double>(seed - 1));
      plant.host((survivor + 2) % 3).crash();
      plant.run_periods(10);
      EXPECT_EQ(plant.world.primary(0), survivor) << seed;
      EXPECT_LT(plant.longest_gap(), 1.8) << survivor << ' ' << seed;
    }
  }
}

}  // namespace
}  // namespace vplc::sim
