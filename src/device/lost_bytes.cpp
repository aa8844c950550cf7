#include "device/lost_bytes.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>

#include "os/descriptor.hpp"

namespace vplc::device {
namespace {

/// Room for any answer, whatever the scale of the window is.
constexpr std::uint16_t kWindow = 1024;

bool set(int socket, int option, int value) {
  return setsockopt(socket, IPPROTO_TCP, option, &value, sizeof value) == 0;
}

bool get(int socket, int option, auto& value) {
  socklen_t size = sizeof value;
  return getsockopt(socket, IPPROTO_TCP, option, &value, &size) == 0;
}

bool get_next_number(int socket, int queue, std::uint32_t& number) {
  return set(socket, TCP_REPAIR_QUEUE, queue) && get(socket, TCP_QUEUE_SEQ, number);
}

/// Of a segment whose data are one zero, which adds only to its length.
std::uint16_t checksum_of(const iphdr& ip, const tcphdr& tcp) {
  std::uint64_t sum = std::uint64_t{ip.saddr} + ip.daddr + htons(IPPROTO_TCP + sizeof tcp + 1);
  for (const std::uint32_t word : std::bit_cast<std::array<std::uint32_t, 5>>(tcp)) sum += word;
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16U);
  return ~sum;
}

/// A keepalive with one old byte, as RFC 1122 allows. Linux answers the kind with none, which is
/// all that a socket sends, only twice a second. `old` is a byte that the peer has acknowledged.
bool send_keepalive(int socket, std::uint32_t old, std::uint32_t next_to_come) {
  sockaddr_in own{};
  sockaddr_in peer{};
  socklen_t size = sizeof own;
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size) != 0 ||
      getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) {
    return false;
  }
  struct {
    iphdr ip;
    tcphdr tcp;
    std::uint32_t zeros;
  } packet{};
  packet.ip = {.ihl = sizeof(iphdr) / 4,
               .version = IPVERSION,
               .tos = IPTOS_LOWDELAY,
               .ttl = IPDEFTTL,
               .protocol = IPPROTO_TCP,
               .saddr = own.sin_addr.s_addr,
               .daddr = peer.sin_addr.s_addr};
  packet.tcp.th_sport = own.sin_port;
  packet.tcp.th_dport = peer.sin_port;
  packet.tcp.th_seq = htonl(old);
  packet.tcp.th_ack = htonl(next_to_come);
  packet.tcp.th_off = sizeof(tcphdr) / 4;
  packet.tcp.th_flags = TH_ACK;
  packet.tcp.th_win = htons(kWindow);
  packet.tcp.th_sum = checksum_of(packet.ip, packet.tcp);
  const os::Descriptor raw(::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
  return sendto(raw.get(), &packet, sizeof(iphdr) + sizeof(tcphdr) + 1, 0,
                reinterpret_cast<const sockaddr*>(&peer), sizeof peer) > 0;
}

}  // namespace

// Linux keeps the peer's newest number as `snd_wl1`. It shows that only in the mode that is meant
// for moving a connection to another machine.
std::uint32_t seek_lost_bytes(int socket) {
  if (!set(socket, TCP_REPAIR, TCP_REPAIR_ON)) return 0;
  tcp_repair_window window{};
  std::uint32_t next_to_come = 0;
  std::uint32_t next_to_go = 0;
  int unacknowledged = 0;
  const bool is_known = get(socket, TCP_REPAIR_WINDOW, window) &&
                        get_next_number(socket, TCP_SEND_QUEUE, next_to_go) &&
                        get_next_number(socket, TCP_RECV_QUEUE, next_to_come) &&
                        ioctl(socket, SIOCOUTQ, &unacknowledged) == 0;
  const std::int32_t lost = is_known ? static_cast<std::int32_t>(window.snd_wl1 - next_to_come) : 0;
  const bool is_prompted =
      is_known && send_keepalive(socket, next_to_go - unacknowledged - 1, next_to_come);
  // Without CAP_NET_RAW, the socket's own keepalive must do.
  os::checked(set(socket, TCP_REPAIR, is_prompted ? TCP_REPAIR_OFF_NO_WP : TCP_REPAIR_OFF) ? 0 : -1,
              "TCP_REPAIR");
  return std::max(lost, 0);
}

}  // namespace vplc::device
