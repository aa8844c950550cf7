#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <tuple>

#include "base/profinet_station.hpp"
#include "os/descriptor.hpp"

namespace vplc::net {

/// PROFINET's UDP port is among those that the kernel gives to a socket which asks for any. While
/// the result lives, a socket at `ip` with no SO_REUSEADDR gets another, and PROFINET can have it.
[[nodiscard]] inline os::Descriptor reserve_profinet_port(std::uint32_t ip) {
  os::Descriptor holder(os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  // The address may be that of a card which is missing.
  setsockopt(holder.get(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);
  const sockaddr_in name{AF_INET, htons(kProfinetPort), {htonl(ip)}};
  // If another has the port, that serves as well.
  std::ignore = bind(holder.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  return holder;
}

}  // namespace vplc::net
