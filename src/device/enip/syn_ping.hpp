#pragma once

#include "base/address.hpp"
#include "device/enip/ping.hpp"

namespace vplc::enip {

/// Times round trips to an adapter's TCP port, which no firewall of a working line blocks. It sends
/// the first segment of a handshake, with the time as its sequence number. TCP never repeats that,
/// so a loss cannot pass for a delay. The kernel resets each answer, so no session is taken up.
/// Without CAP_NET_RAW nothing is ever answered.
class SynPing {
 public:
  /// Throws std::system_error.
  explicit SynPing(Address adapter);

  void send(Instant now) const;
  std::optional<Ping::Trip> receive(Instant now);

 private:
  Address adapter_;
  std::uint32_t own_ip_;
  os::Descriptor socket_;
  Instant emptied_at_ = Instant::min();
};

}  // namespace vplc::enip
