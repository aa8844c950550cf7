#pragma once

#include "device/connection.hpp"
#include "device/enip/messages.hpp"
#include "device/waits.hpp"

namespace vplc::enip {

/// An adapter waits at least so long for a connection's first packet.
constexpr Duration kFirstTimeout = std::chrono::seconds(10);

/// A TCP connection that lasts only until a class 1 connection is opened or closed. So an adapter
/// that cannot do without it fails at commissioning, and not at the first takeover.
class Session {
 public:
  /// `replace` closes an earlier connection from the same address, if that is in the way.
  enum class Goal : std::uint8_t { open, replace, close };

  /// This and `step` throw std::runtime_error.
  Session(device::Filters& filters, Address adapter, std::uint32_t own_ip, const Terms& terms,
          Goal goal, Instant now);

  void await(device::Waits& waits) const;
  /// Reply::incomplete until it has ended.
  Reply step(device::Waits& waits, Instant now, Instant lease);
  /// The shortest time that the adapter has taken to answer.
  [[nodiscard]] Duration quickest() const { return quickest_; }
  /// Its Forward_Open has left, so the adapter may have opened a connection.
  [[nodiscard]] bool has_asked_to_open() const {
    return awaited_ == Reply::opened && request_.empty();
  }

 private:
  [[nodiscard]] Reply receive();

  device::Connection connection_;
  const Terms& terms_;
  Goal goal_;
  std::uint16_t serial_;
  Instant give_up_at_;
  Instant asked_at_;
  Duration quickest_ = Duration::max();
  /// Empty once it has been sent.
  Bytes request_ = register_session();
  Reply::Kind awaited_ = Reply::registered;
  std::uint32_t handle_ = 0;
  Bytes received_;
};

}  // namespace vplc::enip
