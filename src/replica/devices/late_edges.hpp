// The edges of latched inputs that a primary has read after its last scan. They are in no state, so
// it sends them to its successor as it takes that one's first scan. No host reads the device from
// then until the successor does. If that takes too long, or no word comes, the program is told.
#pragma once

#include "base/coupler_set.hpp"
#include "replica/devices/latches.hpp"
#include "replica/devices/port.hpp"
#include "wire/device_messages.hpp"

namespace vplc::replica {

class LateEdges {
 public:
  /// Room for those of all devices.
  using Room = std::array<std::uint8_t, kMaxDirectDevices*(1 + kMaxLatchedBits + 9)>;

  /// What one scan is to make of them, for one device.
  struct Share {
    EdgeCounts edges{};
    bool may_have_lost = false;
  };

  /// For the primary whose term ends, which last read the device `age` ago. It leaves out a device
  /// whose edges it cannot vouch for.
  void write(wire::Writer& writer, std::size_t device, const EdgeCounts& edges, Duration age) const;

  /// This copy begins its first scan, after the `inherited` one. For a device that is
  /// `overheard`, its own driver reads those edges again, so the word does not count.
  void expect(const CouplerSet& devices, const CouplerSet& overheard, wire::ScanId inherited,
              Instant now);
  void on(const wire::DeviceWord& word);
  /// Once in each later scan. A pause in reading of up to `usual` loses no more than polling does.
  Share take(std::size_t device, const DeviceReport& report, Duration usual, Instant now);

 private:
  struct Entry {
    std::array<std::uint8_t, kMaxLatchedBits> edges{};
    /// When the last primary last read it, or a little earlier.
    Instant read_at = kNever;
  };

  /// The devices whose pause has yet to be judged.
  CouplerSet open_ = 0;
  CouplerSet overheard_ = 0;
  wire::ScanId inherited_;
  Instant began_;
  std::array<Entry, kMaxDirectDevices> entries_{};
};

}  // namespace vplc::replica
