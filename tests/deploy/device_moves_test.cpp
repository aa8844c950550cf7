#include "deploy/plan/device_moves.hpp"

#include <gmock/gmock.h>

namespace vplc::deploy {
namespace {

using testing::IsEmpty;

plant::Plant with_pump(const std::string& controller, std::uint32_t field, std::uint8_t unit = 1) {
  plant::Plant plant{.fields = {{"west"}, {"east"}}, .controllers = {{.name = controller}}};
  plant.controllers[0].field = field;
  plant.controllers[0].io.devices = {{.address = {0x7f000001, 502}, .unit = unit}};
  return plant;
}

TEST(DeviceMoves, AreThoseToAnotherControllerAtAnotherField) {
  plant::Plant from = with_pump("filler", 0);
  EXPECT_THAT(device_moves(from, with_pump("capper", 1)),
              testing::ElementsAre(testing::HasSubstr("two masters")));
  EXPECT_THAT(device_moves(from, with_pump("capper", 0)), IsEmpty());
  EXPECT_THAT(device_moves(from, with_pump("filler", 1)), IsEmpty());
  EXPECT_THAT(device_moves(from, with_pump("capper", 1, 2)), IsEmpty());
  from.controllers[0].io.removed = only(0);
  EXPECT_THAT(device_moves(from, with_pump("capper", 1)), IsEmpty());
}

TEST(DeviceMoves, AStationIsKnownByItsName) {
  const auto with_station = [](const std::string& controller, const std::string& name,
                               std::uint32_t ip) {
    plant::Plant plant = with_pump(controller, 0);
    plant.controllers[0].io.couplers.resize(1);
    plant.controllers[0].io.devices = {
        {.address = {ip, kProfinetPort}, .profinet = ProfinetStation{.name = name}}};
    return plant;
  };
  EXPECT_EQ(device_moves(with_station("filler", "a", 1), with_station("capper", "a", 2)).size(), 1);
  EXPECT_THAT(device_moves(with_station("filler", "a", 1), with_station("capper", "b", 2)),
              IsEmpty());
}

TEST(DeviceMoves, AreAllBetweenControllersIfEitherDrivesTheAddressItself) {
  plant::Plant direct = with_pump("capper", 0, 2);
  direct.controllers[0].io.couplers.resize(1);
  EXPECT_EQ(device_moves(with_pump("filler", 0), direct).size(), 1);
  EXPECT_EQ(device_moves(direct, with_pump("filler", 0)).size(), 1);
  EXPECT_THAT(device_moves(direct, direct), IsEmpty());
  const DevicesByField released = released_between(with_pump("capper", 0, 2), direct, {});
  EXPECT_EQ(used_anywhere(released, direct).size(), 1);
}

TEST(DeviceMoves, GoByBothAddressesOfBoth) {
  plant::Plant from = with_pump("filler", 0);
  from.controllers[0].io.couplers.resize(1);
  from.controllers[0].io.devices[0].second_address = {0x7f000002, 502};
  plant::Plant to = from;
  to.controllers[0].name = "capper";
  DeviceMap& pump = to.controllers[0].io.devices[0];
  std::swap(pump.address, pump.second_address);
  EXPECT_EQ(device_moves(from, to).size(), 1);
  pump.second_address = {};
  EXPECT_EQ(device_moves(from, to).size(), 1);
  EXPECT_EQ(device_moves(to, from).size(), 1);
  EXPECT_EQ(used_anywhere(given_up_between(from, {}, {}), to),
            (DevicesByController{{"filler", {"127.0.0.2:502"}}}));
  EXPECT_THAT(given_up_between({}, from, given_up_between(from, {}, {})), IsEmpty());
}

TEST(DeviceMoves, RememberADeviceUntilItIsBackAtItsField) {
  const DevicesByField pump{{"west", {"127.0.0.1:502 unit 1"}}};
  const plant::Plant home = with_pump("filler", 0);
  const plant::Plant without = with_pump("filler", 1, 2);
  EXPECT_EQ(released_between(home, without, {}), pump);
  EXPECT_EQ(released_between(without, without, pump), pump);
  EXPECT_THAT(released_between(home, home, pump), IsEmpty());
  EXPECT_THAT(used_anywhere(pump, without), IsEmpty());

  plant::Plant named = with_pump("capper", 1);
  named.controllers[0].io.devices[0].address.machine = "pump.mill";
  EXPECT_EQ(used_anywhere(pump, named), pump);
  EXPECT_THAT(used_there(pump, named), IsEmpty());
}

}  // namespace
}  // namespace vplc::deploy
