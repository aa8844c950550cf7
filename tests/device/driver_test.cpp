// The Modbus driver against a libmodbus server that refuses what some devices refuse.
#include <gmock/gmock.h>
#include <modbus.h>
#include <netinet/in.h>
#include <unistd.h>

#include <functional>
#include <thread>

#include "bench.hpp"

namespace vplc::modbus {
namespace {

using testing::ElementsAre;

class ModbusDriver : public testing::Test {
 protected:
  ~ModbusDriver() override { modbus_mapping_free(memory_); }

  /// Gives the inputs of one exchange, or nothing if it failed.
  std::optional<Bytes> exchange(const Bytes& outputs) {
    std::optional<Bytes> inputs;
    serving([&](Bench& bench) {
      Unit& unit = bench.unit(device_);
      unit.drive(outputs);
      bench.exchange(unit);
      if (unit.failures == 0) inputs = unit.readings.back().inputs;
    });
    return inputs;
  }

  /// Serves one connection for as long as `use` takes.
  void serving(const std::function<void(Bench&)>& use) {
    modbus_t* const server = modbus_new_tcp("127.0.0.1", 0);
    int listener = modbus_tcp_listen(server, 1);
    sockaddr_in bound{};
    socklen_t size = sizeof bound;
    ASSERT_EQ(getsockname(listener, reinterpret_cast<sockaddr*>(&bound), &size), 0);
    device_.address.ip = INADDR_LOOPBACK;
    device_.address.port = ntohs(bound.sin_port);
    const std::jthread thread([&] {
      modbus_tcp_accept(server, &listener);
      std::array<std::uint8_t, MODBUS_TCP_MAX_ADU_LENGTH> request{};
      for (int length = 0; (length = modbus_receive(server, request.data())) > 0;) {
        if (refuses_(request[7], request[8] << 8 | request[9])) {
          modbus_reply_exception(server, request.data(), MODBUS_EXCEPTION_ILLEGAL_FUNCTION);
        } else {
          modbus_reply(server, request.data(), length, memory_);
        }
      }
      modbus_close(server);
      modbus_free(server);
      close(listener);
    });
    Bench bench;
    use(bench);
  }

  [[nodiscard]] std::vector<std::uint16_t> registers() const {
    return {memory_->tab_registers, memory_->tab_registers + 4};
  }

  DeviceMap device_;
  modbus_mapping_t* memory_ = modbus_mapping_new(3, 0, 4, 0);
  std::function<bool(int function, int address)> refuses_ = [](int, int) { return false; };
};

TEST_F(ModbusDriver, AfterItsLeaseItOnlyReadsAndOnlyForAsLongAsItMay) {
  device_.reads = {{ModbusTable::holding_registers, 1, 1}};
  device_.writes = {{ModbusTable::holding_registers, 0, 1}};
  serving([&](Bench& bench) {
    Unit& unit = bench.unit(device_, {0, 0});
    device::Orders orders{Writing::outputs, {1, 0}, kNever, kLong};
    orders.reads_on = 4 * kLong;
    unit.driver->order(orders);
    while (unit.readings.empty() || !unit.readings.back().steady) {
      unit.driver->hurry();
      bench.exchange(unit);
    }
    unit.driver->lease(os::now());
    orders.outputs = {2, 0};
    unit.driver->order(orders);
    bench.exchange(unit);
    EXPECT_EQ(unit.readings.back().written, Writing::nothing);
    const std::size_t readings = unit.readings.size();
    unit.driver->lease(os::now() - orders.reads_on);
    unit.driver->hurry();
    bench.run_for(20ms);
    EXPECT_EQ(unit.readings.size(), readings);
    EXPECT_EQ(unit.failures, 0);
  });
  EXPECT_EQ(registers()[0], 1);
}

TEST_F(ModbusDriver, PutsWordsAndBytesInTheOrderOfTheirBlock) {
  const Bytes outputs{1, 2, 3, 4, 5, 6, 7, 8};
  const auto sent = [&](WordOrder order, std::uint8_t words, bool swaps_bytes) {
    device_.reads =
        device_.writes = {{ModbusTable::holding_registers, 0, 4, order, words, swaps_bytes}};
    EXPECT_EQ(exchange(outputs), outputs);
    return registers();
  };
  EXPECT_THAT(sent(WordOrder::unstated, 2, false), ElementsAre(0x201, 0x403, 0x605, 0x807));
  EXPECT_THAT(sent(WordOrder::low_first, 2, true), ElementsAre(0x102, 0x304, 0x506, 0x708));
  EXPECT_THAT(sent(WordOrder::high_first, 2, false), ElementsAre(0x403, 0x201, 0x807, 0x605));
  EXPECT_THAT(sent(WordOrder::high_first, 4, true), ElementsAre(0x708, 0x506, 0x304, 0x102));
}

TEST_F(ModbusDriver, UsesOnlyTheFunctionsThatTheDeviceTakes) {
  device_.writes = {{ModbusTable::holding_registers, 0, 2}, {ModbusTable::coils, 0, 3}};
  device_.setup = {{2, 200}};
  device_.watchdog_register = 3;
  for (const auto& only : {std::pair<std::uint8_t, std::uint8_t>{6, 5}, {16, 15}}) {
    std::tie(device_.register_function, device_.coil_function) = only;
    refuses_ = [&](int function, int) { return function != only.first && function != only.second; };
    exchange({only.first, 0, 9, 0, only.second});
    EXPECT_THAT(registers(), ElementsAre(only.first, 9, 200, 1));
    EXPECT_THAT(Bytes(memory_->tab_bits, memory_->tab_bits + 3),
                ElementsAre(1, only.second == 15, 1));
  }
}

TEST_F(ModbusDriver, MakesTheRestOfABlockSafePastARefusedRegister) {
  device_.writes = {{ModbusTable::holding_registers, 0, 3}};
  device_.register_function = 6;
  refuses_ = [](int, int address) { return address == 1; };
  serving([&](Bench& bench) {
    EXPECT_THAT(bench.try_safe(device_, {1, 0, 2, 0, 3, 0}, kLong).failure(),
                testing::HasSubstr("holding registers 1 to 1"));
  });
  EXPECT_THAT(registers(), ElementsAre(1, 0, 3, 0));
}

TEST_F(ModbusDriver, ARefusedSetupCountsOnlyIfTheRegisterDiffers) {
  device_.setup = {{0, 200}, {1, 7}};
  refuses_ = [](int function, int address) { return function == 6 && address == 0; };
  EXPECT_FALSE(exchange({}));
  memory_->tab_registers[0] = 200;
  EXPECT_TRUE(exchange({}));
  EXPECT_THAT(registers(), ElementsAre(200, 7, 0, 0));
}

TEST_F(ModbusDriver, InterruptsASetupOnlyToSaveADeviceThatIsInService) {
  constexpr int kSet = 6;
  constexpr int kWrite = 16;
  device_.writes = {{ModbusTable::holding_registers, 0, 1}};
  device_.register_function = kWrite;
  device_.setup = {{1, 1}, {2, 2}, {3, 3}};
  const auto requests = [&](Duration time_left, bool wants_setup_first) {
    std::vector<int> seen;
    refuses_ = [&](int /*function*/, int address) {
      seen.push_back(address == 0 ? kWrite : kSet);
      return address == 0 && wants_setup_first && std::ranges::count(seen, kSet) < 3;
    };
    serving([&](Bench& bench) {
      Unit& unit = bench.unit(device_, {0, 0});
      unit.driver->order({Writing::outputs, {1, 0}, os::now() + time_left, kLong, 1, kLong});
      bench.run_until([&] { return unit.failures > 0 || !unit.readings.empty(); });
      EXPECT_EQ(unit.failures, 0);
    });
    return seen;
  };
  EXPECT_THAT(requests(kLong, false), ElementsAre(kSet, kSet, kSet, kWrite));
  EXPECT_THAT(requests(kLong / 4, false), testing::Truly([](const std::vector<int>& seen) {
                return seen.at(0) == kSet && seen.at(1) == kWrite;
              }));
  EXPECT_THAT(requests(kLong / 4, true), ElementsAre(kSet, kWrite, kSet, kSet, kWrite));
}

TEST_F(ModbusDriver, SendsNoMoreOutputsOnceItIsToWriteSafeValues) {
  device_.writes = {{ModbusTable::holding_registers, 0, 3}};
  device_.register_function = 6;
  serving([&](Bench& bench) {
    Unit& unit = bench.unit(device_, Bytes(6));
    unit.drive(Bytes(6));
    bench.exchange(unit);
    unit.drive({1, 0, 2, 0, 3, 0});
    device::Waits none;
    unit.driver->step(none, os::now());
    unit.driver->order({.writing = Writing::safe, .watchdog = kLong});
    unit.driver->lease(Instant::min());
    bench.run_until([&] { return unit.driver->silent_since() == kNever; });
  });
  EXPECT_THAT(registers(), ElementsAre(1, 0, 0, 0));
}

TEST_F(ModbusDriver, WaitsForAnAnswerAsLongAsThePresentWatchdogSays) {
  device_.reads = {{ModbusTable::holding_registers, 0, 1}};
  std::atomic<bool> is_slow = false;
  refuses_ = [&](int, int) {
    while (is_slow) std::this_thread::sleep_for(1ms);
    return false;
  };
  serving([&](Bench& bench) {
    Unit& unit = bench.unit(device_);
    bench.exchange(unit);
    is_slow = true;
    unit.driver->order({.watchdog = 100ms});
    unit.driver->hurry();
    bench.run_for(1200ms);
    bench.run_for(10ms);
    EXPECT_GE(unit.failures, 1);
    unit.driver->lease(Instant::min());
    is_slow = false;
  });
}

TEST_F(ModbusDriver, AsksNothingWithoutALeaseAndGoesOnWithTheNext) {
  device_.reads = device_.writes = {{ModbusTable::holding_registers, 0, 1}};
  std::atomic<int> requests = 0;
  refuses_ = [&](int, int) { return ++requests < 0; };
  serving([&](Bench& bench) {
    Unit& unit = bench.unit(device_, Bytes(2));
    unit.drive({7, 0});
    bench.exchange(unit);
    unit.driver->lease(os::now());
    unit.driver->order({.writing = Writing::safe, .watchdog = kLong});
    bench.run_for(100ms);
    EXPECT_EQ(requests, 2);
    unit.driver->lease(os::now() + kLong);
    bench.exchange(unit);
    EXPECT_EQ(unit.readings.back().inputs, Bytes(2));
  });
}

}  // namespace
}  // namespace vplc::modbus
