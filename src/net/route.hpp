#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "os/descriptor.hpp"

namespace vplc::net {

/// How packets for an address leave this machine.
struct Route {
  int interface_index = 0;
  std::string interface;
  /// The router's address, or else the one asked for.
  std::uint32_t next_hop = 0;
};

/// Nothing if the address is this machine's, or has no route. `kernel` is from netlink::open.
/// Throws std::system_error.
std::optional<Route> route_to(const os::Descriptor& kernel, std::uint32_t ip);
/// The same on a socket of its own, which is dear.
std::optional<Route> route_to(std::uint32_t ip);
/// The same with no name.
std::optional<int> interface_towards(const os::Descriptor& kernel, std::uint32_t ip);
std::string interface_name(const os::Descriptor& kernel, int index);
/// Gives an address on one of this machine's links a route of its own, on which TCP may resend that
/// soon. It yields to an operator's, and goes with the machine's address. One behind a router gets
/// none, since that would outlast a change of routers.
void hasten_resends(const os::Descriptor& kernel, std::uint32_t ip, std::uint32_t milliseconds);

}  // namespace vplc::net
