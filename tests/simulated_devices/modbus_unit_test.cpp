#include "lab/devices/modbus_unit.hpp"

#include "lab/devices/simulator.hpp"
#include "simulated_devices/bench.hpp"

namespace vplc::devices {
namespace {

using testing::ElementsAre;

class SimulatedModbusUnit : public Bench {
 protected:
  SimulatedModbusUnit()
      : Bench(R"(
own_watchdog = "80ms"
[controller.device.modbus]
address = "127.0.0.5:5020"
read = { table = "input_registers", first = 0, count = 2 }
write = [{ table = "holding_registers", first = 0, count = 1 }, { table = "holding_registers", first = 8, count = 1 }]
setup = { register = 101, value = 80 }
watchdog_register = 100
)") {}

  /// Both without the header.
  std::string call(const std::string& request, Duration time = {}) {
    const std::string reply =
        ask(unit_, client_,
            fmt::format("0007 0000 {:04x} 01 {}", from_hex(request).size() + 1, request), time);
    EXPECT_EQ(reply.substr(0, 14), fmt::format("00070000{:04x}01", reply.size() / 2 - 6));
    return reply.substr(14);
  }

  ModbusUnit unit_{machine_, map_};
  Client client_;
};

TEST_F(SimulatedModbusUnit, HasTheDescribedRegistersWithTheirHighBytesFirst) {
  EXPECT_EQ(call("04 0000 0002"), "040400ee0000");
  EXPECT_EQ(call("06 0065 0050"), "0600650050");
  EXPECT_EQ(call("10 0000 0001 02 1234", 1ms), "1000000001");
  EXPECT_EQ(call("06 0008 5678", 2ms), "0600085678");
  EXPECT_EQ(call("04 0000 0002", 3ms), "040412345678");
  EXPECT_THAT(terminals(), ElementsAre("1 took 3412 at 0", "2 took 7856 at 2"));
}

TEST_F(SimulatedModbusUnit, RefusesAllElse) {
  EXPECT_EQ(call("01 0000 0001"), "8101");
  EXPECT_EQ(call("03 0000 0002"), "8302");
  EXPECT_EQ(call("06 0001 0000"), "8602");
  EXPECT_EQ(call("10 0000 0001 02 12"), "9003");
  EXPECT_EQ(call("04 00"), "8403");
  EXPECT_EQ(ask(unit_, client_, "0007 0001 0002 01 04", 0ms), "closed");
  EXPECT_THAT(terminals(), testing::IsEmpty());
}

TEST_F(SimulatedModbusUnit, OnlyItsWatchdogRegisterKeepsItsOutputsOn) {
  call("06 0000 0001", 1ms);
  call("06 0064 0001", 50ms);
  call("06 0000 0002", 100ms);
  call("04 0000 0002", 120ms);
  EXPECT_EQ(call("04 0000 0002", 131ms), "040400ee0000");
  EXPECT_THAT(terminals(), ElementsAre("1 took 0100 at 0", "100 took 0200 at 0", "130 expired"));
}

TEST_F(SimulatedModbusUnit, WhatCannotBePlayedIsNamed) {
  const plant::Plant plant = with_device(R"(
modbus = { address = "127.0.0.5:5020", write = { table = "coils", first = 0, count = 8 }, watchdog_register = "none" }
)");
  EXPECT_THAT([&] { require_playable(plant); },
              plant::refuses("line/c0 cannot be simulated, since it has coils"));
}

}  // namespace
}  // namespace vplc::devices
