#pragma once

#include <memory>
#include <stdexcept>

#include "base/modbus_device.hpp"
#include "os/descriptor.hpp"

namespace vplc::modbus {

/// The device could not be reached, did not answer, or refused.
class Failure : public std::runtime_error {
 public:
  Failure(const std::string& what, bool device_answered)
      : std::runtime_error(what), answered(device_answered) {}

  /// The device itself refused. Neither it nor the connection is gone.
  bool answered;
};

class Gateway;

/// A TCP connection that discards what is unsent when it is closed. Throws Failure.
os::Descriptor connect_to(Address address, Duration timeout);

/// One connection to one device, with one request in flight, so that the device gets its outputs
/// in order. Every call blocks, and throws Failure, after which the client must be destroyed
/// unless the device answered.
///
/// In bytes, a register has its low byte first, as %IW and %QW do. Bits fill each byte from bit 0.
class Client {
 public:
  /// Connects, through `gateway` if that is not null. `timeout` is for each request, and `patience`
  /// is how long one waits for that of another unit.
  Client(const ModbusDevice& device, Duration timeout, Gateway* gateway = nullptr,
         Duration patience = {});
  ~Client();

  /// Writes the device's setup. A refusal does not count if the register holds that value already.
  void set_up();
  void write(ByteView outputs);
  void write(const ModbusBlock& block, ByteView bytes);
  void feed_watchdog();
  void read(ByteSpan inputs);

 private:
  struct Connection;

  void set(ModbusSetting setting);
  bool holds(ModbusSetting setting);

  const ModbusDevice& device_;
  std::unique_ptr<Connection> connection_;
  std::uint16_t feeds_ = 0;
};

}  // namespace vplc::modbus
