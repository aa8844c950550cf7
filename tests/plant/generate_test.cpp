#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "plant/generate/starter.hpp"
#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;

using Generate = Scratch;

TEST_F(Generate, EachPeriodOfTheReferenceLoadHasItsStatedShape) {
  struct Shape {
    Duration period;
    std::size_t controllers;
    double cost_ms;
    std::uint32_t most_bytes;
  };
  const Plant plant = generated();
  for (const Shape& shape :
       {Shape{2ms, 200, 0.02, 64}, Shape{10ms, 250, 0.05, 64}, Shape{100ms, 150, 0.5, 256}}) {
    std::multiset<std::size_t> couplers;
    std::set<std::uint32_t> bytes;
    std::multiset<double> costs;
    for (const Controller& controller : plant.controllers) {
      if (controller.period != shape.period) continue;
      couplers.insert(controller.io.couplers.size());
      costs.insert(to_ms(controller.scan_cost) / shape.cost_ms);
      for (const CouplerMap& coupler : controller.io.couplers) {
        bytes.insert({coupler.inputs.size, coupler.outputs.size});
        ASSERT_EQ(coupler.watchdog, 2 * shape.period);
      }
    }
    ASSERT_EQ(couplers.size(), shape.controllers);
    EXPECT_EQ(std::reduce(couplers.begin(), couplers.end()), 15 * shape.controllers);
    EXPECT_EQ(*couplers.begin(), 1U);
    EXPECT_EQ(*couplers.rbegin(), 40U);
    EXPECT_EQ(*bytes.begin(), 8U);
    EXPECT_EQ(*bytes.rbegin(), shape.most_bytes);
    EXPECT_NEAR(std::reduce(costs.begin(), costs.end()) / shape.controllers, 1, 0.05);
    EXPECT_DOUBLE_EQ(*costs.rbegin(), 10);
  }
}

TEST_F(Generate, StockDevicesTakeTheCouplersPlacesEachAtAnAddressOfItsOwn) {
  GenerateOptions options{.hosts = 10, .controllers = "1ms=2,2ms=10,10ms=10,100ms=20"};
  const Plant usual = generated(options);
  for (const IoKind io : {IoKind::enip, IoKind::modbus}) {
    options.io = io;
    const Plant plant = generated(options);
    std::set<std::uint32_t> ips;
    for (const Host& host : plant.hosts) ips.insert(host.address.ip);
    for (std::size_t index = 0; index < usual.controllers.size(); ++index) {
      const Controller& was = usual.controllers[index];
      const Controller& controller = plant.controllers.at(index);
      EXPECT_FALSE(controller.pinned);
      EXPECT_EQ(controller.seats.size(), 4U);
      EXPECT_EQ(controller.model.kind, was.model.kind);
      ASSERT_TRUE(controller.io.is_direct());
      ASSERT_EQ(controller.io.devices.size(), was.io.couplers.size());
      for (const DeviceMap& device : controller.io.devices) {
        CouplerMap wiring = controller.io.couplers[device.coupler];
        wiring.watchdog = was.io.couplers[device.coupler].watchdog;
        EXPECT_EQ(wiring, was.io.couplers[device.coupler]);
        EXPECT_TRUE(is_loopback(device.address) && ips.insert(device.address.ip).second);
        ASSERT_EQ(device.enip.has_value(), io == IoKind::enip);
        EXPECT_EQ(device.poll, device.enip ? std::max<Duration>(controller.period, 2ms)
                                           : controller.period * 3 / 2);
      }
    }
  }
}

TEST_F(Generate, StockDevicesNeedThreeHostsOrNoStandbyAndOneMachine) {
  GenerateOptions options{.hosts = 2, .controllers = "10ms=2", .io = IoKind::enip};
  EXPECT_THAT([&] { generated(options); }, refuses("--hosts 3 or more, or --standbys 0"));
  options.standbys = 0;
  EXPECT_EQ(generated(options).controllers[0].seats.size(), 1U);
  options.networks = 2;
  EXPECT_THAT([&] { generated(options); }, refuses("one machine and one network"));
}

TEST_F(Generate, TheReferenceLoadHasFourteenLinesAndSixBusyControllers) {
  const Plant plant = generated();
  std::set<std::string> lines;
  int busy = 0;
  for (const Controller& controller : plant.controllers) {
    lines.insert(controller.line);
    busy += controller.scan_bytes >= 4096 ? 1 : 0;
  }
  EXPECT_EQ(lines.size(), 14U);
  EXPECT_EQ(busy, 6);
  EXPECT_EQ(plant.hosts.size(), 30U);
  EXPECT_EQ(plant.fields.size(), 1U);
}

TEST_F(Generate, TheSeedAloneDecidesTheLoadAndTheFolderItsAddresses) {
  const auto text_for = [&](std::uint64_t seed) {
    return read_file(generate(folder_, {.controllers = "2ms=20", .seed = seed}), 1U << 20);
  };
  EXPECT_EQ(text_for(1), text_for(1));
  EXPECT_NE(text_for(1), text_for(2));
  std::set<std::uint32_t> ips;
  for (const char* name : {"a", "b", "c"}) {
    ips.insert(load(generate(folder_ / name, {.controllers = "2ms=1"})).hosts[0].address.ip);
  }
  EXPECT_GT(ips.size(), 1U);
  EXPECT_EQ(*ips.begin() >> 24, 127U);
}

TEST_F(Generate, AddsFieldsWhenOneWouldRunOutOfPorts) {
  EXPECT_EQ(generated({.couplers = 24, .segment = 1}).fields.size(), 2U);
  EXPECT_THAT([&] { generated({.couplers = 24, .segment = 1, .fields = 1}); },
              refuses("would need ports past 16000"));
}

TEST_F(Generate, UsesSeparateMachinesInTurnWithoutLookingThemUp) {
  const std::filesystem::path file =
      generate(folder_, {.hosts = 3,
                         .controllers = "2ms=2",
                         .stretch = 2.5,
                         .cores = 2,
                         .host_addresses = {"1x", "2x"},
                         .field_addresses = {"3x", "4x"},
                         .tuning = {"offload=false", "suspicion=0.5", "changes=compare"}});
  const Plant plant = load(file, [](const std::string& name) { return name[0] - '0'; });
  EXPECT_EQ(plant.hosts[1].address, (Address{2, 2000}));
  EXPECT_EQ(plant.hosts[2].address, (Address{1, 2006}));
  EXPECT_EQ(plant.controllers[1].io.segments[0].address, (NamedAddress{4, 2000}));
  EXPECT_EQ(plant.controllers[1].period, 5ms);
  EXPECT_FALSE(plant.tuning.offload);
  EXPECT_EQ(plant.tuning.suspicion, 0.5);
  EXPECT_EQ(plant.tuning.changes, ChangeDetection::compare);
}

TEST_F(Generate, RefusesBadOptions) {
  EXPECT_THAT([&] { generated({.hosts = 0}); }, refuses("--hosts must be from 1"));
  EXPECT_THAT([&] { generated({.controllers = "2ms"}); }, refuses("'2ms' is not like"));
  EXPECT_THAT([&] { generated({.controllers = "2ms=0"}); }, refuses("must add up to"));
  EXPECT_THAT([&] { generated({.couplers = 57}); }, refuses("--couplers must be"));
  EXPECT_THAT([&] { generated({.stretch = 0.1}); }, refuses("a period must be"));
  EXPECT_THAT([&] { generated({.tuning = {"a\nb=c"}}); }, refuses("unknown key"));
}

TEST_F(Generate, LeavesSomeonesOwnPlantAlone) {
  const std::filesystem::path file = write_starter(folder_);
  EXPECT_THAT([&] { generated(); }, refuses("choose another folder"));
  EXPECT_THAT([&] { write_starter(folder_); }, refuses("not an empty folder"));
  EXPECT_EQ(load(file).hosts.size(), 3U);
}

}  // namespace
}  // namespace vplc::plant
