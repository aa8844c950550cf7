#include "lab/devices/packets.hpp"

#include "net/profinet_port.hpp"

namespace vplc::devices {
namespace {

constexpr std::size_t kReceivedAtOnce = 64;

}  // namespace

Packets::Packets(bool loopback_only)
    : socket_(os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      slots_(kReceivedAtOnce) {
  if (loopback_only)
    os::checked(setsockopt(socket_.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2), "loopback");
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS);
  set_option(socket_, IPPROTO_IP, IP_PKTINFO);
  // With the right to, this spares each packet a search among thousands of addresses for its own.
  set_option(socket_, IPPROTO_IP, IP_TRANSPARENT);
  set_option(socket_, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
  // Packets that may not be split need no id, which takes a hash.
  set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  enlarge_buffers(socket_);
  const os::Descriptor reserved = net::reserve_profinet_port(INADDR_ANY);
  sockaddr_in name = to_socket_name({});
  socklen_t size = sizeof name;
  os::checked(bind(socket_.get(), reinterpret_cast<sockaddr*>(&name), size), "bind");
  os::checked(getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&name), &size), "bind");
  port_ = ntohs(name.sin_port);
}

void Packets::add(Adapter& adapter, Instant now) {
  adapters_[adapter.ip()] = &adapter;
  turns_.add(adapter, now);
  slots_.resize(std::max(slots_.size(), adapters_.size()));
}

mmsghdr Packets::Slot::message(std::size_t size, std::size_t control_size) {
  piece = {bytes.data(), size};
  return {{&peer, sizeof peer, &piece, 1, &control, control_size, 0}, 0};
}

void Packets::receive() {
  if (adapters_.empty()) return;
  messages_.resize(kReceivedAtOnce);
  for (std::size_t count = kReceivedAtOnce, used = count; count == kReceivedAtOnce; used = count) {
    for (std::size_t i = 0; i < used; ++i)
      messages_[i] = slots_[i].message(Adapter::kPacketBytes, sizeof(ControlRoom));
    count = std::max(recvmmsg(socket_.get(), messages_.data(), kReceivedAtOnce, 0, nullptr), 0);
    const Instant present = calendar_.refresh();
    for (std::size_t i = 0; i < count; ++i) {
      msghdr& message = messages_[i].msg_hdr;
      const auto to = control_value<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO);
      const auto adapter = adapters_.find(ntohl(to.ipi_addr.s_addr));
      if (adapter == adapters_.end()) continue;
      adapter->second->consume(ntohl(slots_[i].peer.sin_addr.s_addr),
                               ByteView(slots_[i].bytes).first(messages_[i].msg_len),
                               arrival_of(message, calendar_, present));
    }
  }
}

void Packets::produce(Instant heard_until, Instant now) {
  messages_.clear();
  while (Adapter* const adapter = turns_.next(now)) {
    adapter->watch(heard_until);
    const std::optional<Address> consumer = adapter->consumer();
    if (!consumer) continue;
    Slot& slot = slots_[messages_.size()];
    slot.peer = to_socket_name(*consumer);
    const in_pktinfo from{.ipi_spec_dst = {htonl(adapter->ip())}};
    const cmsghdr head{CMSG_LEN(sizeof from), IPPROTO_IP, IP_PKTINFO};
    std::memcpy(slot.control.bytes.data(), &head, sizeof head);
    std::memcpy(&slot.control.bytes[CMSG_LEN(0)], &from, sizeof from);
    messages_.push_back(slot.message(adapter->produce(slot.bytes, now), CMSG_SPACE(sizeof from)));
  }
}

void Packets::send() {
  send_all(socket_, messages_);
}

}  // namespace vplc::devices
