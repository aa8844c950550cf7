#include "plant/placement/capacity.hpp"

#include "base/device_load.hpp"
#include "plant/placement/exposure.hpp"
#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

using Capacity = Scratch;

Assessment assessed(const Plant& plant) {
  return assess(plant, forecast(plant));
}

TEST_F(Capacity, TheReferenceLoadFitsWithRoomToSpare) {
  const Assessment assessment = assessed(generated());
  EXPECT_TRUE(assessment.fits);
  EXPECT_THAT(assessment.warnings, IsEmpty());
}

TEST_F(Capacity, APlantThatFitsOnlyWithEveryHostUpDoesNotFit) {
  Plant plant = generated({.hosts = 3, .controllers = "10ms=6", .couplers = 1});
  for (Controller& controller : plant.controllers) controller.scan_cost = 4ms;
  for (const HostForecast& host : forecast(plant)) {
    EXPECT_NEAR(host.usual.cpu, 0.8, 0.02);
    EXPECT_NEAR(host.worst.cpu, 1.2, 0.02);
  }
  EXPECT_FALSE(assessed(plant).fits);
  EXPECT_THAT(assessed(plant).overloads, Contains(HasSubstr("of its busiest core")));
}

TEST_F(Capacity, StockDevicesCountOnTheirPrimary) {
  Plant plant = generated({.hosts = 3, .controllers = "2ms=3", .couplers = 15, .io = IoKind::enip});
  double usual = 0;
  double worst = 0;
  for (const HostForecast& host : forecast(plant)) {
    usual += host.usual.devices;
    worst = std::max(worst, host.worst.devices - host.usual.devices);
  }
  EXPECT_NEAR(usual, 45 * cpu_of_device(plant.controllers[0].io.devices[0], 2ms), 1e-6);
  EXPECT_GT(worst, 0);
  for (DeviceMap& device : plant.controllers[0].io.devices) device.enip.value().rpi = 1us;
  EXPECT_THAT(assessed(plant).overloads, Contains(HasSubstr("the stock devices of")));
}

TEST_F(Capacity, AStationCostsNoLessThanWasMeasured) {
  // From docs/internals/measurements.md: two frames of outputs in a period, at up to 12 µs.
  for (const int scale : {1, 2}) {
    const DeviceMap station{.profinet = ProfinetStation{.cycle = scale * 8ms}};
    const double measured = 200 * 12e-6 / scale;
    EXPECT_NEAR(cpu_of_device(station, scale * 10ms), measured * 1.05, measured * 0.05);
  }
}

TEST_F(Capacity, ALinkCarriesEveryChangedByte) {
  Plant plant = generated({.hosts = 3, .controllers = "2ms=1", .couplers = 1});
  for (Host& host : plant.hosts) host.link_bits_per_second = 100'000'000;
  plant.controllers[0].scan_bytes = 50'000;
  // 200 Mbit/s, and a tenth more in headers.
  EXPECT_NEAR(forecast(plant)[plant.controllers[0].seats[1]].usual.link, 2.2, 0.05);
  EXPECT_THAT(assessed(plant).overloads, Contains(HasSubstr("of its link")));
}

TEST_F(Capacity, SaysWhatTooFewHostsOrALongScanWouldCost) {
  const Assessment lone = assessed(generated({.controllers = "2ms=3", .standbys = 0}));
  EXPECT_FALSE(lone.fits);
  EXPECT_THAT(lone.warnings, Contains(HasSubstr("and 2 more would stop")));
  Plant pair = generated({.hosts = 2, .controllers = "2ms=1"});
  EXPECT_TRUE(assessed(pair).fits);
  EXPECT_THAT(assessed(pair).warnings, Contains(HasSubstr("would stay degraded")));
  pair.controllers[0].scan_cost = 3ms;
  EXPECT_THAT(assessed(pair).overloads, Contains(HasSubstr("takes 3.00ms of its 2ms period")));
}

TEST_F(Capacity, ALongScanMustFitThePeriodOfEveryControllerInItsLane) {
  Plant plant = generated({.hosts = 3, .controllers = "2ms=2", .couplers = 1});
  plant.controllers[0].period = 1s;
  plant.controllers[0].scan_cost = 3ms;
  EXPECT_THAT(assessed(plant).overloads, Contains(HasSubstr("and holds up")));
  plant.controllers[0].period_class = 1;
  EXPECT_TRUE(assessed(plant).fits);
}

TEST(Exposure, ACopyThatLosesBothOthersNeedsEveryWitness) {
  EXPECT_TRUE((Holders{.copies = 0b00111, .witnesses = 0b11010}.outlive(0b00010)));
  EXPECT_FALSE((Holders{.copies = 0b00111, .witnesses = 0b11010}.outlive(0b00011)));
  EXPECT_TRUE((Holders{.copies = 0b00111}.outlive(0b00011)));
}

TEST_F(Capacity, ASlowControllerThatNeedsMoreThanItsFifthOfTheLinkDoesNotFit) {
  Plant plant = generated({.hosts = 3, .controllers = "2ms=1,100ms=1", .couplers = 1});
  for (Host& host : plant.hosts) host.link_bits_per_second = 20'000'000;
  for (Controller& each : plant.controllers) each.scan_bytes = each.period_class > 0 ? 50'000 : 0;
  EXPECT_FALSE(assessed(plant).fits);
  EXPECT_THAT(assessed(plant).overloads, Contains(HasSubstr("that one thread may fill")));
  for (Host& host : plant.hosts) host.link_bits_per_second *= 4;
  EXPECT_TRUE(assessed(plant).fits);
}

}  // namespace
}  // namespace vplc::plant
