#include "mqtt/arrivals.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/tcp_peer.hpp"

namespace vplc::mqtt {
namespace {

std::uint32_t segments_at(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_data_segs_in;
}

}  // namespace

void Arrivals::look(int socket) {
  const Instant now = os::now();
  const std::uint32_t segments = segments_at(socket);
  pollfd unread{socket, POLLIN};
  if (poll(&unread, 1, 0) != 0) return;
  empty_at_ = now;
  segments_ = segments;
}

Instant Arrivals::earliest(int socket) const {
  // The kernel dates only the latest segment. So that is asked first, and counts if it is alone.
  const Instant latest = net::last_arrival_at(socket) - 2 * net::kLongestTick;
  return segments_at(socket) - segments_ == 1 ? std::max(empty_at_, latest) : empty_at_;
}

}  // namespace vplc::mqtt
