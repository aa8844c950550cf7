// What stock devices cost whoever drives them. journal/cyclic-path.md has the measurements.
#pragma once

#include <cmath>

#include "base/device_map.hpp"

namespace vplc {

/// Packets each way for an adapter or a station, and requests for a Modbus device.
inline double messages_per_second(const DeviceMap& device, Duration period) {
  if (device.enip) return 1000 / to_ms(device.enip->rpi);
  if (device.profinet) {
    // Each scan's outputs leave at once, and their first repeat an eighth of a cycle late.
    const double cycle = to_ms(device.profinet->cycle);
    const double outputs = std::ceil(to_ms(period) / cycle - 0.125) / to_ms(period);
    return 1000 * (1 / cycle + (cycle <= to_ms(period) ? outputs : 1 / cycle)) / 2;
  }
  const std::size_t requests =
      device.reads.size() + device.writes.size() + (device.watchdog_register ? 1 : 0);
  return static_cast<double>(requests) * 1000 /
         to_ms(device.poll > Duration() ? std::min(period, device.poll) : period);
}

inline constexpr double kSecondsPerAdapterPacket = 15e-6;
inline constexpr double kSecondsPerStockRequest = 17e-6;

/// In cores.
inline double cpu_of_device(const DeviceMap& device, Duration period) {
  return messages_per_second(device, period) *
         (device.is_cyclic() ? kSecondsPerAdapterPacket : kSecondsPerStockRequest);
}

/// A takeover doubles a thread's load, and all of its devices wait for each other then.
inline bool thread_has_room(double load, double more) {
  constexpr double kMostLoad = 0.25;
  constexpr double kRounding = 1e-9;
  return load < kRounding || load + more <= kMostLoad;
}

}  // namespace vplc
