// How cyclic frames enter and leave a thread, in batches. journal/cyclic-path.md compares the ways.
#pragma once

#include <memory>
#include <span>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::device {

struct Frame {
  /// An IP address and a port, or a MAC address.
  std::uint64_t peer = 0;
  ByteView bytes;
  /// Of one that is received: how long it has waited, unless the calendar has been set meanwhile.
  Duration age{};
};

inline std::uint64_t peer_at(Address address) {
  return std::uint64_t{address.ip} << 16U | address.port;
}

inline Address address_of(std::uint64_t peer) {
  return {static_cast<std::uint32_t>(peer >> 16U), static_cast<std::uint16_t>(peer)};
}

/// No call waits.
class Frames {
 public:
  static constexpr std::size_t kBatch = 64;

  virtual ~Frames() = default;

  /// It is readable while frames wait.
  [[nodiscard]] virtual int descriptor() const = 0;
  /// A full batch may leave more. They last until the thread next receives any.
  virtual std::span<const Frame> receive() = 0;
  /// None of them leaves the machine after the `deadline`. Returns a bit for each that has been
  /// sent. Throws std::system_error.
  virtual std::uint64_t send(std::span<const Frame> batch, Instant deadline) = 0;
  /// Its frames pass the filter of net/expiry.hpp, so each is to bear its deadline.
  virtual void note_filter() = 0;
};

/// Over a UDP socket that is bound.
std::unique_ptr<Frames> frames_over(os::Descriptor socket);
/// Over a raw packet socket that is bound. The frames have their Ethernet headers.
std::unique_ptr<Frames> frames_over_ethernet(os::Descriptor socket);

}  // namespace vplc::device
