// A stock device, of Modbus TCP, EtherNet/IP or PROFINET, as the plant description gives it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/enip_connection.hpp"
#include "base/profinet_station.hpp"
#include "base/time.hpp"

namespace vplc {

/// The first two can be written.
enum class ModbusTable : std::uint8_t {
  coils,
  holding_registers,
  discrete_inputs,
  input_registers
};

/// Which register of a value comes first. If that is not stated, it is the low one.
enum class WordOrder : std::uint8_t { low_first, high_first, unstated };

/// What one request reads or writes.
struct ModbusBlock {
  ModbusTable table = ModbusTable::coils;
  std::uint16_t first = 0;
  std::uint16_t count = 0;
  WordOrder word_order = WordOrder::unstated;
  /// The registers of each value that `word_order` applies to.
  std::uint8_t value_words = 2;
  /// The device sends each register's low byte first, unlike the standard.
  bool swaps_bytes = false;

  [[nodiscard]] bool holds_bits() const {
    return table == ModbusTable::coils || table == ModbusTable::discrete_inputs;
  }
  /// What it takes of the coupler's inputs or outputs.
  [[nodiscard]] std::uint32_t bytes() const { return holds_bits() ? (count + 7) / 8 : 2 * count; }
  /// The registers of each value whose order is turned round, or 0.
  [[nodiscard]] int reversed_words() const {
    return word_order == WordOrder::high_first ? value_words : 0;
  }
  /// To state the order that a block had anyway is no change.
  bool operator==(const ModbusBlock& other) const {
    return table == other.table && first == other.first && count == other.count &&
           reversed_words() == other.reversed_words() && swaps_bytes == other.swaps_bytes;
  }
};

/// A value for one holding register.
struct ModbusSetting {
  std::uint16_t address = 0;
  std::uint16_t value = 0;

  bool operator==(const ModbusSetting&) const = default;
};

struct DeviceMap {
  /// Among its controller's couplers.
  std::uint32_t coupler = 0;
  NamedAddress address;
  std::uint8_t unit = 1;
  /// The longest time from one exchange to the next.
  Duration poll{};
  /// One after another, they make up the coupler's inputs and its outputs.
  std::vector<ModbusBlock> reads;
  std::vector<ModbusBlock> writes;
  /// Written first on each new connection.
  std::vector<ModbusSetting> setup;
  std::optional<std::uint16_t> watchdog_register;
  /// Nothing: a count that changes each time.
  std::optional<std::uint16_t> watchdog_value;
  /// The only function that the device takes for holding registers, 6 or 16, and for coils, 5
  /// or 15. 0 if it takes both.
  std::uint8_t register_function = 0;
  std::uint8_t coil_function = 0;
  /// On another network. Its port is 0 if there is none.
  NamedAddress second_address{};
  /// It speaks EtherNet/IP instead. Of the above, only `coupler`, `address` and `poll` then count.
  std::optional<EnipConnection> enip{};
  /// The same for PROFINET.
  std::optional<ProfinetStation> profinet{};

  /// Both ends send every `poll`, unasked, and nothing acknowledges outputs.
  [[nodiscard]] bool is_cyclic() const { return enip || profinet; }
  [[nodiscard]] std::vector<NamedAddress> addresses() const {
    return second_address.port == 0 ? std::vector{address} : std::vector{address, second_address};
  }
  [[nodiscard]] bool shares_an_address(const DeviceMap& other) const {
    const auto is_at = [&](const NamedAddress& place) {
      return place == address || (place.port != 0 && place == second_address);
    };
    return is_at(other.address) || is_at(other.second_address);
  }
  [[nodiscard]] bool is_same_unit(const DeviceMap& other) const {
    return shares_an_address(other) && unit == other.unit;
  }
  /// Whether any of it is among the outputs.
  [[nodiscard]] bool is_written(const ModbusBlock& block) const {
    return std::ranges::any_of(writes, [&](const ModbusBlock& other) {
      return other.table == block.table && other.first < block.first + block.count &&
             block.first < other.first + other.count;
    });
  }
  [[nodiscard]] bool is_written(ModbusSetting setting) const {
    return is_written(ModbusBlock{ModbusTable::holding_registers, setting.address, 1});
  }
  bool operator==(const DeviceMap&) const = default;
};

}  // namespace vplc
