// How a thread sends and receives datagrams. No call blocks, and a dead peer is only ever silent.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "os/shortfalls.hpp"
#include "wire/envelope.hpp"

namespace vplc::net {

class ReceiveBuffer;

struct Received {
  ByteView bytes;
  Address source;
  /// When the kernel received it. Never earlier than the previous datagram.
  Instant arrived;
};

struct SocketCounters {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  /// Datagrams that the kernel would not take: no route, a firewall's rule, or no memory.
  std::uint64_t send_errors = 0;
  /// Arrivals that the kernel dropped because the receive buffer was full.
  std::uint64_t overflows = 0;
  /// When each of those two last grew.
  std::optional<Instant> last_send_error;
  std::optional<Instant> last_overflow;
};

/// For one thread at a time.
class Transport {
 public:
  Transport() = default;
  Transport(Transport&&) = default;
  virtual ~Transport() = default;

  /// The result lasts until the next `receive`, or until `buffer` is used again.
  virtual std::span<const Received> receive(ReceiveBuffer& buffer) = 0;
  /// Call after each `receive`, before the next two. `total` is how many of all its datagrams have
  /// proved authentic and new. By that, a transport with two networks tells a flood from a backlog.
  virtual void vouch(std::uint64_t /*total*/) {}
  /// The last `receive` took everything that had arrived before it was called.
  [[nodiscard]] virtual bool drained() const = 0;
  /// Everything that arrived before this time has been read. It never goes back.
  [[nodiscard]] virtual Instant read_until() const = 0;
  /// When it needs the next `receive`, even if nothing arrives.
  [[nodiscard]] virtual Instant next_due() const { return kNever; }

  /// Sends in order. What the kernel will not take at once is dropped and counted. A silent
  /// destination uses up nothing that a live one needs.
  virtual void send(std::span<const wire::Datagram> datagrams) = 0;
  /// Sends from the port of `address`, so that the asker's firewall knows it for a reply.
  virtual void reply(const wire::Datagram& datagram) { send({&datagram, 1}); }

  [[nodiscard]] virtual Address address() const = 0;
  /// It is readable while `receive` has something to return.
  [[nodiscard]] virtual int descriptor() const = 0;
  /// The UDP sockets at which its datagrams arrive. None if any bypass the kernel's sockets.
  [[nodiscard]] virtual std::vector<int> sockets() const { return {}; }
  [[nodiscard]] virtual const SocketCounters& counters() const = 0;
  [[nodiscard]] virtual const os::Shortfalls& shortfalls() const = 0;
};

/// Puts something of the caller's around a transport.
using Wrapper = std::function<std::unique_ptr<Transport>(std::unique_ptr<Transport>)>;

}  // namespace vplc::net
