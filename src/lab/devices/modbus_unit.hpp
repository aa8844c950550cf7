#pragma once

#include "lab/devices/device.hpp"
#include "lab/devices/machine.hpp"

namespace vplc::devices {

/// A Modbus TCP device that has just the described blocks of registers, and takes any client's
/// requests. With an `own_watchdog`, it falls back to its safe values when it has not been fed for
/// so long: at its watchdog register, or by its outputs if it has none.
class ModbusUnit final : public Device {
 public:
  /// `machine` and `map` must outlive it.
  ModbusUnit(Machine& machine, const DeviceMap& map);

  /// What of such a description it cannot play. Empty if there is nothing.
  static std::string_view unsupported_in(const DeviceMap& map);

  [[nodiscard]] std::size_t size_of_request(ByteView received) const override;
  bool answer(Client& client, ByteView request, Instant arrived, Instant now,
              Bytes& reply) override;
  void watch(Instant heard_until) override;
  void lose_power(Instant now) override;

 private:
  /// Appends what follows the function's code in the answer, or gives an exception's code.
  std::uint8_t serve(ByteView request, Instant arrived, Instant now, Bytes& reply);
  /// These two are false if it has no such registers.
  bool read(const ModbusBlock& block, Instant now, Bytes& reply);
  bool write(std::uint16_t first, ByteView values, Instant arrived);

  Machine& machine_;
  const DeviceMap& map_;
  Duration own_watchdog_;
  Instant expiry_ = kNever;
  Bytes outputs_;
};

}  // namespace vplc::devices
