// By this, a host tests its path to another's lane on one network. The lane's transport returns it
// on the same network. It is no sealed datagram, and cannot pass for one. Nothing but an alarm
// depends on it. Only the machines on its path learn its random number.
#pragma once

#include "wire/codec.hpp"
#include "wire/envelope.hpp"

namespace vplc::net {

struct PathProbe {
  static constexpr std::uint32_t kQuestion = 0x3f63'6c70;  // "plc?"
  static constexpr std::uint32_t kEcho = 0x2163'6c70;      // "plc!"

  std::uint32_t kind = kQuestion;
  std::uint32_t number = 0;

  /// One that `is_long` is as long as any datagram, and so finds a port with too small an MTU.
  /// Release 0.8.0 takes only short ones.
  [[nodiscard]] wire::Datagram to(Address destination, bool is_long = false) const {
    wire::Datagram datagram{destination, is_long ? wire::kMaxDatagramBytes : sizeof(PathProbe)};
    wire::Writer{datagram.buffer}(kind, number);
    return datagram;
  }

  /// The number, if it is a probe of that kind.
  static std::optional<std::uint32_t> read(std::uint32_t kind, ByteView datagram) {
    if (datagram.size() != sizeof(PathProbe) && datagram.size() != wire::kMaxDatagramBytes)
      return std::nullopt;
    PathProbe probe;
    wire::Reader{datagram}(probe.kind, probe.number);
    return probe.kind == kind ? std::optional(probe.number) : std::nullopt;
  }
};

}  // namespace vplc::net
