// A primary counts a trip only if the outputs have gone safe.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr int kWatchdog = 40;

class TripCount : public testing::Test {
 protected:
  static sim::Setup with_long_watchdogs(const Shape& shape) {
    sim::Setup setup = small_plant(shape, 1);
    for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers)
      coupler.watchdog = kWatchdog * shape.period;
    return setup;
  }

  /// The second coupler's segment hears nothing for so long.
  void cut_off_for(int periods) {
    plant.world.excuse_deadlines();
    plant.run_periods(5);
    const Address segment = plant.world.setup().plant.controllers[0].io.segments[1].address;
    const auto is_its_own = [=](const Packet& packet) {
      return packet.datagram.destination == segment || is_multicast(packet.datagram.destination);
    };
    plant.world.cut(is_its_own, plant.periods(periods));
    plant.run_periods(periods);
  }

  std::uint64_t trips() { return plant.world.status(0).activity.trips; }

  Shape shape{.clients = 0};
  Scenario plant{shape, with_long_watchdogs(shape)};
};

TEST_F(TripCount, ASilenceWithinTheWatchdogIsNone) {
  cut_off_for(kWatchdog / 2);
  plant.run_periods(2 * kWatchdog);
  EXPECT_EQ(trips(), 0U);
}

TEST_F(TripCount, ALongerOneCountsBeforeTheCouplerIsBack) {
  cut_off_for(kWatchdog + 3);
  EXPECT_EQ(trips(), 1U);
}

TEST_F(TripCount, ARebootCountsOnceHoweverLongTheSilenceBeforeIt) {
  for (const int periods : {0, kWatchdog / 2, 2 * kWatchdog}) {
    const std::uint64_t before = trips();
    cut_off_for(periods);
    for (const bool on : {false, true}) plant.machine().set_power(1, on);
    plant.run_periods(2 * kWatchdog);
    EXPECT_EQ(trips(), before + 1) << periods;
  }
}

TEST(TripsAroundATakeover, OneThatBeginsUnderAnotherPrimaryIsCounted) {
  const Shape shape{.period = 20ms, .clients = 0};
  sim::Setup setup = small_plant(shape, 1);
  for (CouplerMap& coupler : setup.plant.controllers[0].io.couplers) coupler.watchdog = 10s;
  Scenario plant(shape, std::move(setup));
  plant.judged = false;
  plant.machine().set_power(0, false);
  plant.world.run_for(1s);
  plant.host(0).crash();
  plant.world.run_for(1s);
  plant.machine().set_power(0, true);
  plant.world.run_for(12s);
  EXPECT_EQ(plant.world.status(0).activity.trips, 1U);
}

}  // namespace
}  // namespace vplc::sim
