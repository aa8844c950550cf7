// Which interface a packet socket is on.
#pragma once

#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sys/socket.h>

#include "os/descriptor.hpp"

namespace vplc::net {

/// Throws a std::system_error that names `what`.
inline void bind_to_link(int socket, std::uint16_t ether_type, int interface, const char* what) {
  const sockaddr_ll link{AF_PACKET, htons(ether_type), interface};
  os::checked(bind(socket, reinterpret_cast<const sockaddr*>(&link), sizeof link), what);
}

/// Negative once that interface has left the machine, even if it has come back.
inline int link_of(int socket) {
  sockaddr_ll link{};
  socklen_t size = sizeof link;
  return getsockname(socket, reinterpret_cast<sockaddr*>(&link), &size) == 0 ? link.sll_ifindex
                                                                             : -1;
}

}  // namespace vplc::net
