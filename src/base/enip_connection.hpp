// A class 1 connection to an EtherNet/IP adapter, as the plant description gives it.
#pragma once

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc {

/// Its sizes are those of its coupler.
struct EnipConnection {
  /// The address that moves with the primary. 0 for each machine's own, which needs no spare
  /// address and no ARP, but trips the device at every takeover. That is for fields, and networks
  /// in which no address can move. See journal/ethernet-ip.md.
  std::uint32_t originator = 0;
  /// The time between packets, each way.
  Duration rpi{};
  /// As Forward_Open has it, from 0 to 7.
  std::uint8_t timeout_code = 0;
  /// CIP segments: the electronic key, the assemblies and the configuration.
  Bytes path;
  /// Whether 32 bits for run or idle come before the data.
  bool has_output_header = true;
  bool has_input_header = false;
  /// Its inputs go to a group that every host hears, so no takeover loses a latched pulse. It is
  /// off unless stated, since a switch that snoops IGMP with no querier drops a group after some
  /// minutes. Turn it on for a `latch`, if the network is set up for it. See
  /// journal/overheard-inputs.md.
  bool multicast = false;

  /// After this long without a packet, the adapter ends the connection and faults its outputs.
  [[nodiscard]] Duration timeout() const { return rpi * (4 << timeout_code); }
  bool operator==(const EnipConnection&) const = default;
};

inline constexpr std::uint8_t kLastEnipTimeoutCode = 7;
inline constexpr std::size_t kMaxEnipPathBytes = 510;

}  // namespace vplc
