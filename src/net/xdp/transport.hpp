#pragma once

#include "net/udp_socket.hpp"
#include "net/xdp/channel.hpp"

namespace vplc::net::xdp {

/// Sends and receives past the kernel's IP stack. A UDP socket stays beside it, and has whatever
/// does not come or go whole between this card and a known neighbour.
class XdpTransport final : public Transport {
 public:
  /// It receives what has been steered to `channel`, which must outlast it.
  XdpTransport(UdpSocket socket, Channel& channel);

  std::span<const Received> receive(ReceiveBuffer& buffer) override;
  [[nodiscard]] bool drained() const override { return drained_; }
  [[nodiscard]] Instant read_until() const override { return read_until_; }
  [[nodiscard]] Instant next_due() const override;
  void send(std::span<const wire::Datagram> datagrams) override;
  void reply(const wire::Datagram& datagram) override { socket_.reply(datagram); }

  [[nodiscard]] Address address() const override { return socket_.address(); }
  /// From the first call on, every arrival pays for a wake-up. So a thread that spins does not ask.
  [[nodiscard]] int descriptor() const override;
  [[nodiscard]] const SocketCounters& counters() const override { return counters_; }
  [[nodiscard]] const os::Shortfalls& shortfalls() const override { return socket_.shortfalls(); }

 private:
  static constexpr std::size_t kMostAtOnce = 64;

  void flush();
  void send_by_socket(std::span<const wire::Datagram> datagrams);

  UdpSocket socket_;
  Channel& channel_;
  Origin origin_;
  os::Descriptor epoll_;
  mutable bool watching_ = false;
  Bytes room_;
  std::vector<Received> received_;
  bool drained_ = true;
  Instant read_until_ = os::now();
  Instant last_arrival_ = read_until_;
  std::uint64_t channel_overflows_ = 0;
  SocketCounters counters_;
};

/// The socket by itself if `channel` is null.
std::unique_ptr<Transport> join(UdpSocket socket, Channel* channel);

}  // namespace vplc::net::xdp
