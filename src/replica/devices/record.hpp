#pragma once

#include "device/orders.hpp"
#include "wire/ids.hpp"

namespace vplc::replica {

/// What a coupler would keep for itself, for a device that the primary drives. A run begins with
/// all zeros.
struct DeviceRecord {
  /// These two are for `stay_safe`. A reset counts only if it names this scan or a later one.
  wire::ScanId locked_in;
  std::uint8_t is_released = 0;
  /// The scan orders the program's outputs.
  std::uint8_t is_driven = 0;
  /// Not 0 if it has not taken its safe values since it was driven. See also kStopsItself.
  std::uint8_t may_be_on = 0;
  /// kStatusTripped and kStatusLostEdges, until the program has seen them.
  std::uint8_t news = 0;
  /// By latched input: its level in %I, whether the program has yet to see that, and the edges that
  /// wait behind it.
  std::uint16_t shown = 0;
  std::uint16_t unseen = 0;
  std::array<std::uint8_t, kMaxLatchedBits> edges{};
  device::Memory memory{};
  /// No host has reached it since it fell silent. Only its old connection can show that it has not
  /// rebooted, so a successor trips it.
  std::uint16_t was_dark = 0;
  /// As in DeviceReport, while it is in service or owed its safe values. Every primary keeps to
  /// that address.
  std::uint16_t way = 0;
  std::uint32_t ip = 0;

  void lock(wire::ScanId scan) {
    locked_in = scan;
    is_released = 0;
  }
  bool operator==(const DeviceRecord&) const = default;
};

/// A client's call to release the locks of `stay_safe` devices.
struct LockReset {
  CouplerSet devices = 0;
  /// Names the locks: those that there were in this scan, which its sender has seen. So however
  /// late or often it comes, it releases no later one.
  wire::ScanId seen;
  /// Result: those of `devices` that are locked afterwards.
  CouplerSet still_locked = 0;
};

}  // namespace vplc::replica
