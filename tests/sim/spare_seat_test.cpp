// A controller with stock devices, one standby and a fourth seat.
#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

TEST(SpareSeat, AStallJustAfterTheTieBreakerHasDiedTripsNoDevice) {
  const auto with_free_motor = [](plant::Controller& controller) {
    controller.io.couplers[kMotor].stay_safe = false;
    controller.standbys = 1;
  };
  bool has_tripped = false;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    World world(setup_of(seed, kPeriod, with_free_motor, 4));
    world.start_hosts();
    world.run_for(between(world.random(), 1s, 1s + kPeriod));
    ASSERT_EQ(world.primary(0), 0);
    ASSERT_EQ(world.standby(0), 1);
    const std::vector<StockDevice::Write>& log = world.stock()[{1, kValve}].log;
    const std::size_t before = log.size();
    world.host(2).crash();
    world.host(seed % 2).freeze(between(world.random(), kPeriod * 3 / 2, kPeriod * 5 / 2));
    world.run_for(300ms);
    ASSERT_GT(log.size(), before + 20) << "seed " << seed;
    for (const StockDevice::Write& write : std::span(log).subspan(before))
      has_tripped = has_tripped || number_at(write) == 0;
  }
  EXPECT_FALSE(has_tripped);
}

}  // namespace
}  // namespace vplc::sim::stock
