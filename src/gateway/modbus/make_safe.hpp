#pragma once

#include <functional>
#include <memory>
#include <string>

#include "gateway/modbus/client.hpp"

namespace vplc::modbus {

struct SafeAttempt {
  /// Why the first request that failed did so. Empty: every block has its safe values.
  std::string failure;
  /// The device answered some request, which may have fed its watchdog.
  bool answered = false;
};

/// Writes the setup and makes every request for `safe`, whichever of them fail. It ends early only
/// if `make_client` throws Failure.
SafeAttempt make_safe(const ModbusDevice& device, ByteView safe,
                      const std::function<std::unique_ptr<Client>()>& make_client);

}  // namespace vplc::modbus
