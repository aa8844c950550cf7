#include "net/tcp_peer.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "os/clock.hpp"

namespace vplc::net {
namespace {

using namespace std::chrono_literals;

constexpr int kUrgentService = IPTOS_DSCP_AF41;

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

Duration at_least(std::uint32_t kernel_ms) {
  return std::max<Duration>(kernel_ms * 1ms, kLongestTick) - kLongestTick;
}

}  // namespace

void mark_as_urgent(int socket) {
  setsockopt(socket, IPPROTO_IP, IP_TOS, &kUrgentService, sizeof kUrgentService);
}

bool is_marked_as_urgent(int accepted) {
  const int on = 1;
  setsockopt(accepted, IPPROTO_IP, IP_RECVTOS, &on, sizeof on);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> options{};
  socklen_t size = options.size();
  if (getsockopt(accepted, IPPROTO_IP, IP_PKTOPTIONS, options.data(), &size) != 0) return false;
  int service = 0;
  std::memcpy(&service, &options[CMSG_LEN(0)], sizeof service);
  return IPTOS_DSCP(service) == kUrgentService;
}

Instant opening_of(int socket) {
  const Instant now = os::now();
  const tcp_info info = info_of(socket);
  // The handshake's end may have been held up too. Its answer is repeated after 1 s, 3 s, 7 s...
  const Duration handshake = info.tcpi_total_retrans == 0
                                 ? info.tcpi_rtt * 1us
                                 : ((2 << std::min(info.tcpi_total_retrans, 6U)) - 1) * 1s;
  return now - at_least(info.tcpi_last_data_sent) - handshake;
}

Instant last_arrival_at(int socket) {
  const Instant now = os::now();
  return now - at_least(info_of(socket).tcpi_last_data_recv);
}

Duration prompt_close(int socket, Instant sent_after) {
  constexpr Duration kSoonestRepeat = 100ms;
  constexpr Duration kLeastWait = 5ms;
  constexpr Duration kLongestWait = 400ms;
  if (os::now() - sent_after < kSoonestRepeat) return {};
  const int on = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
  return std::min<Duration>(kLeastWait + info_of(socket).tcpi_min_rtt * 2us, kLongestWait);
}

}  // namespace vplc::net
