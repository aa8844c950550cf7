// What the kernel says of the bytes that a socket receives.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/address.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace vplc::devices {

struct alignas(cmsghdr) ControlRoom {
  std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in_pktinfo))> bytes;
};

/// False if it is refused.
inline bool set_option(const os::Descriptor& socket, int level, int option, int value = 1) {
  return setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

inline sockaddr_in to_socket_name(Address address) {
  return {AF_INET, htons(address.port), {htonl(address.ip)}};
}

/// Zero if the message has none.
template <typename Value>
Value control_value(msghdr& message, int level, int type) {
  Value value{};
  for (cmsghdr* each = CMSG_FIRSTHDR(&message); each != nullptr;
       each = CMSG_NXTHDR(&message, each)) {
    if (each->cmsg_level == level && each->cmsg_type == type)
      std::memcpy(&value, CMSG_DATA(each), sizeof value);
  }
  return value;
}

/// When the kernel received it. `present` is from `calendar.refresh`, after the message was read.
inline Instant arrival_of(msghdr& message, const os::CalendarOffset& calendar, Instant present) {
  const auto stamp = control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (stamp.tv_sec == 0) return present;
  return calendar.to_instant(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec), present);
}

}  // namespace vplc::devices
