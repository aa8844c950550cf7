// What the kernel says of the bytes that a socket receives.
#pragma once

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <span>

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

inline void enlarge_buffers(const os::Descriptor& socket) {
  // About half a second of a busy thread's packets, with the kernel's overhead.
  constexpr int kBufferBytes = 32 << 20;
  for (const auto& [forced, usual] :
       {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), std::pair(SO_SNDBUFFORCE, SO_SNDBUF)}) {
    if (!set_option(socket, SOL_SOCKET, forced, kBufferBytes))
      set_option(socket, SOL_SOCKET, usual, kBufferBytes);
  }
}

/// Packets for which it had no room.
inline std::uint64_t drops_of(const os::Descriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[SK_MEMINFO_DROPS];
}

/// One that the kernel refuses is lost, as on a wire.
inline void send_all(const os::Descriptor& socket, std::span<mmsghdr> messages) {
  for (std::size_t sent = 0; sent < messages.size();)
    sent += std::max(sendmmsg(socket.get(), &messages[sent], messages.size() - sent, 0), 1);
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
