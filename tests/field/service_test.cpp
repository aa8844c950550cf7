// What lets a coupler come into service, and unlocked.
#include <gmock/gmock.h>

#include "field/bank.hpp"
#include "field/bench.hpp"
#include "own_network.hpp"

namespace vplc::field::test {
namespace {

using StoredPermits = plant::Scratch;

TEST_F(StoredPermits, ServeOneStartOnly) {
  Permits ending(folder_ / "field");
  EXPECT_FALSE(ending.use_up("press"));
  ending.grant("press");
  ending.grant("saw");
  ending.store();
  Permits killed(folder_ / "field");
  EXPECT_TRUE(killed.use_up("press"));
  EXPECT_FALSE(killed.use_up("press"));
  EXPECT_FALSE(Permits(folder_ / "field").use_up("saw"));
}

using LoopbackOnly = OwnNetwork;

TEST_F(LoopbackOnly, KeepsADeviceElsewhereOutOfService) {
  plant::Plant plant = small_plant();
  plant.controllers[0].io.devices = {{.coupler = 3, .address = {kNear, 502}}};
  Permits permits(folder_);
  Bank bank(plant, 0, {kKey}, {.loopback_only = true}, permits);
  Troubles troubles;
  bank.serve([](const ModbusDevice&) { return false; }, troubles);
  EXPECT_THAT(troubles["press"], testing::HasSubstr("outside 127.0.0.0/8"));
  EXPECT_EQ(bank.operate(7, "2", Switch::reset).named, 1U);
  EXPECT_EQ(bank.operate(7, "3", Switch::reset).named, 0U);
}

}  // namespace
}  // namespace vplc::field::test
