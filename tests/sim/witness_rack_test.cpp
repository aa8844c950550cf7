// A controller with no couplers, in a plant whose racks fail.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(WitnessRack, ACoordinatorWithTwoStandbysOutlivesEachOfFourRacks) {
  const Shape shape{.hosts = 6,
                    .controllers = 2,
                    .clients = 0,
                    .linking = Linking::flagged,
                    .coordinator = true,
                    .coordinators_standbys = 2};
  // By the coordinator's seats. Its first spare shares a rack with its second standby.
  constexpr std::string_view kRacks = "abccdd";
  for (const char rack : {'a', 'b', 'c', 'd'}) {
    SCOPED_TRACE(rack);
    auto setup = small_plant(shape, 1);
    const std::vector<std::uint32_t> seats = setup.plant.controllers[1].seats;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      setup.plant.hosts[seats[seat]].rack = kRacks[seat];
    }
    Scenario plant(shape, std::move(setup));
    plant.world.excuse_deadlines();
    plant.world.run_for(500ms);
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      if (kRacks[seat] == rack) plant.host(seats[seat]).crash();
    }
    plant.world.run_for(500ms);
    const wire::Cycle before = plant.world.auditor().last_applied(1);
    plant.run_periods(10);
    EXPECT_GE(plant.world.auditor().last_applied(1), before + 9);
    // One more death shows whether it still has voters.
    plant.host(plant.world.owner(1).value()).crash();
    plant.world.run_for(500ms);
    EXPECT_TRUE(plant.world.healthy(1));
  }
}

}  // namespace
}  // namespace vplc::sim
