#pragma once

#include <string>

#include "base/bytes.hpp"

namespace vplc::modbus {

/// How a request has ended.
struct Outcome {
  enum Kind : std::uint8_t {
    done,
    /// It was no longer wanted, and was not sent.
    unsent,
    /// The device itself refused. Neither it nor the connection is gone.
    refused,
    /// The connection was reset to keep back another unit's outputs. That says nothing of this one.
    interrupted,
    /// The device has answered, but that was lost, and the connection was reset to ask anew.
    lost,
    unanswered,
    unconnected,
  };

  Kind kind = done;
  /// The function code and its data. It lasts until the next request.
  ByteView answer;
  std::string cause;

  [[nodiscard]] bool has_failed() const { return kind >= refused; }
  /// It is no failure of the device, whose request is simply made again.
  [[nodiscard]] bool was_reset() const { return kind == interrupted || kind == lost; }
  [[nodiscard]] bool was_answered() const { return kind == done || kind == refused; }
};

}  // namespace vplc::modbus
