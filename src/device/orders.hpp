// What passes between a driver and whoever uses it. None of it touches the machine, so `replica`
// and the simulator use it too.
#pragma once

#include <array>
#include <cstring>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc::device {

/// What a driver hands to the driver that follows it on another host. All zeros at first.
using Memory = std::array<std::uint8_t, 40>;

/// Its first four bytes may name a multicast group, in which other hosts hear the device. Or 0.
inline std::uint32_t group_in(const Memory& memory) {
  std::uint32_t ip = 0;
  std::memcpy(&ip, memory.data(), sizeof ip);
  return is_multicast({ip}) ? ip : 0;
}

/// A device that takes no connection for so long may have rebooted, and so dropped its outputs.
inline constexpr Duration kShortestReboot = std::chrono::milliseconds(500);

enum class Writing : std::uint8_t { nothing, safe, outputs };

struct Orders {
  Writing writing = Writing::nothing;
  /// These two are for Writing::outputs. What has not arrived by `until` never does.
  Bytes outputs;
  Instant until = kNever;
  /// For how long a reading counts.
  Duration watchdog{};
  /// Readings repeat it.
  std::uint64_t number = 0;
  /// For a driver that may have a successor: the number counts scans, on whichever host, and each
  /// gives a lease of at most this length.
  Duration lease_length{};
  /// Such a driver writes the device's setup even with Writing::nothing. Otherwise another host may
  /// still have the device, and one that has a setup is not read either.
  bool sets_up = false;
  /// Nothing shows that the device is still this driver's. If it finds another client driving it,
  /// it sends nothing more until this is false.
  bool may_have_rival = false;
  /// It may still have the outputs of an earlier driver.
  bool may_be_on = false;
  /// The time of the device's own watchdog, or 0 if that is not known.
  Duration own_watchdog{};
  /// Unless 0, it takes the place of DeviceMap::poll.
  Duration poll{};
  /// A polled device that is sent outputs is still read for so long after the lease has ended.
  Duration reads_on{};
};

struct Reading {
  /// The inputs are no older than this, and neither is what was `written`.
  Instant began = Instant::min();
  Bytes inputs;
  /// What the device has been sent in full. It has been sent nothing else since.
  Writing written = Writing::nothing;
  /// The device has kept pace for long enough to come into service.
  bool steady = false;
  /// For a recording: the Orders::number that was `written`, any outputs, and when it ended.
  std::uint64_t number = 0;
  Bytes outputs{};
  Instant ended{};
  /// Nothing shows yet that the device has what was `written`.
  bool is_unconfirmed = false;
  /// Its connection has ended since it was last sent the program's outputs.
  bool is_reopened = false;
  /// The driver's readings began right after the last that it has inherited.
  bool is_seamless = false;
  /// Of a device that sends its inputs unasked: more than one packet is missing before these.
  bool follows_a_gap = false;
  /// The device says that it does not take what was `written`.
  bool is_refused = false;

  [[nodiscard]] bool is_safe() const { return written == Writing::safe && !is_unconfirmed; }
};

}  // namespace vplc::device
