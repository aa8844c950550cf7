#pragma once

#include <functional>
#include <memory>
#include <string>

#include "gateway/modbus/client.hpp"

namespace vplc::modbus {

struct SafeAttempt {
  /// Why the first block that failed did so. Empty: every block has its safe values.
  std::string failure;
  /// The device answered some request, which may have fed its watchdog.
  bool answered = false;
};

/// Writes the setup and every block of `safe`, whichever of them fail, on connections of its own.
SafeAttempt make_safe(const ModbusDevice& device, ByteView safe,
                      const std::function<std::unique_ptr<Client>()>& make_client);

}  // namespace vplc::modbus
