// Questions to the kernel about its links, routes and neighbours.
#pragma once

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <cstdint>
#include <cstring>

#include "os/descriptor.hpp"

namespace vplc::net::netlink {

/// To open or close one takes a lock that all of the machine's namespaces share. So keep it.
inline os::Descriptor open() {
  return os::Descriptor(os::checked(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE), "netlink"));
}

template <typename Body>
void request(int socket, std::uint16_t type, std::uint16_t flags, const Body& body) {
  struct {
    nlmsghdr header;
    Body body;
  } const message{{sizeof message, type, static_cast<std::uint16_t>(NLM_F_REQUEST | flags)}, body};
  send(socket, &message, sizeof message, 0);
}

/// Has the kernel change something. Returns its error number, or 0.
int order(const os::Descriptor& kernel, std::uint16_t type, std::uint16_t flags, const auto& body) {
  request(kernel.get(), type, flags | NLM_F_ACK, body);
  struct {
    nlmsghdr header;
    int error;
  } answer{{}, -EIO};
  recv(kernel.get(), &answer, sizeof answer, 0);
  return -answer.error;
}

template <typename Body>
const Body& body_of(const nlmsghdr& message) {
  return *static_cast<const Body*>(NLMSG_DATA(&message));
}

/// 0 if the message has no attribute of that type and size.
template <typename Body, typename Value>
Value attribute(const nlmsghdr& message, int type, std::size_t size = sizeof(Value)) {
  Value value = 0;
  int left = static_cast<int>(NLMSG_PAYLOAD(&message, sizeof(Body)));
  for (const auto* each = reinterpret_cast<const rtattr*>(&body_of<Body>(message) + 1);
       RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type == type && RTA_PAYLOAD(each) == size)
      std::memcpy(&value, RTA_DATA(each), size);
  }
  return value;
}

}  // namespace vplc::net::netlink
