#pragma once

#include "plant/generate/reference_load.hpp"

namespace vplc::plant {

/// Describes a stock device in the place of each coupler of the reference load. Each has a loopback
/// address of its own, and is exchanged with at least once a period.
class StockIo {
 public:
  /// Of a controller with a standby.
  static constexpr std::size_t kHosts = 3;

  /// The addresses follow the /24 at `network`.
  StockIo(IoKind kind, std::uint32_t network) : kind_(kind), last_ip_(network + 255) {}

  [[nodiscard]] std::string keys_of(const DrawnController& controller) const;
  std::string tables_of(const DrawnController& controller);

 private:
  [[nodiscard]] Duration watchdog_at(Duration period) const;
  std::string next_ip();
  std::string station_of(CouplerSize size, Duration period);

  IoKind kind_;
  std::uint32_t last_ip_;
  std::uint32_t stations_ = 0;
};

}  // namespace vplc::plant
