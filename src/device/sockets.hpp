// The system calls that the drivers' sockets have in common.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "os/descriptor.hpp"

namespace vplc::device {

inline sockaddr_in name_of(Address address) {
  return {AF_INET, htons(address.port), {htonl(address.ip)}};
}

void set_option(const os::Descriptor& socket, int level, int option, const auto& value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

/// With CAP_NET_ADMIN, it may be a net::MovingAddress. Throws std::system_error.
inline void bind_to(const os::Descriptor& socket, Address own) {
  set_option(socket, IPPROTO_IP, IP_TRANSPARENT, 1);
  const sockaddr_in name = name_of(own);
  const std::string what = format_address(own);
  os::checked(bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), what);
}

/// Gives the system call's result.
inline int connect_to(const os::Descriptor& socket, Address peer) {
  const sockaddr_in name = name_of(peer);
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
}

/// Throws std::system_error, as the next does.
inline os::Descriptor udp_socket() {
  return os::Descriptor(
      os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
}

inline std::uint32_t own_ip_towards(std::uint32_t ip) {
  const os::Descriptor socket = udp_socket();
  os::checked(connect_to(socket, {ip, 0}), "route");
  sockaddr_in own{};
  socklen_t size = sizeof own;
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size);
  return ntohl(own.sin_addr.s_addr);
}

struct Arrival {
  std::uint32_t sender = 0;
  ByteView bytes;
  std::uint16_t port = 0;
};

/// The next datagram, or as much of it as has room.
inline std::optional<Arrival> receive_from(const os::Descriptor& socket, ByteSpan room) {
  sockaddr_in name{};
  socklen_t length = sizeof name;
  const ssize_t size = recvfrom(socket.get(), room.data(), room.size(), 0,
                                reinterpret_cast<sockaddr*>(&name), &length);
  if (size < 0) return std::nullopt;
  return Arrival{ntohl(name.sin_addr.s_addr), room.first(size), ntohs(name.sin_port)};
}

}  // namespace vplc::device
