#include "device/enip/syn_ping.hpp"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <array>
#include <bit>
#include <cstring>

#include "device/enip/messages.hpp"
#include "device/sockets.hpp"

namespace vplc::enip {
namespace {

constexpr int kMostAtOnce = 16;

/// All that TCP's checksum covers.
struct Summed {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  std::uint16_t protocol = htons(IPPROTO_TCP);
  std::uint16_t length = htons(sizeof(tcphdr));
  tcphdr segment{};
};

/// Each question has its own, since the last may still be half open at the adapter. They lie above
/// the ports that Linux gives to connections.
std::uint16_t port_for(std::uint32_t stamp) {
  constexpr std::uint32_t kFirst = 61'000;
  constexpr std::uint32_t kCount = 4'093;
  return kFirst + stamp % kCount;
}

}  // namespace

SynPing::SynPing(Address adapter)
    : adapter_(adapter),
      own_ip_(device::own_ip_towards(adapter.ip)),
      socket_(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_TCP)) {
  device::set_option(socket_, IPPROTO_IP, IP_TOS, kScheduledTraffic);
  if (device::connect_to(socket_, {adapter.ip, 0}) != 0) socket_ = {};
}

void SynPing::send(Instant now) const {
  Summed summed{htonl(own_ip_), htonl(adapter_.ip)};
  tcphdr& segment = summed.segment;
  segment.th_sport = htons(port_for(Ping::stamp(now)));
  segment.th_dport = htons(adapter_.port);
  segment.th_seq = htonl(Ping::stamp(now));
  segment.th_off = sizeof segment / sizeof(std::uint32_t);
  segment.th_flags = TH_SYN;
  segment.th_win = UINT16_MAX;
  segment.th_sum =
      Ping::checksum_of(std::bit_cast<std::array<std::uint16_t, sizeof summed / 2>>(summed));
  ::send(socket_.get(), &segment, sizeof segment, 0);
}

std::optional<Ping::Trip> SynPing::receive(Instant now) {
  for (int count = 0; socket_ && count < kMostAtOnce; ++count) {
    std::array<std::uint8_t, MAX_IPOPTLEN + sizeof(iphdr) + sizeof(tcphdr)> room{};
    const std::optional<device::Arrival> arrival = device::receive_from(socket_, room);
    if (!arrival) {
      if (errno == EAGAIN) emptied_at_ = now;
      break;
    }
    const std::size_t at = (room[0] & 0xFU) * sizeof(std::uint32_t);
    tcphdr segment{};
    if (arrival->bytes.size() < at + sizeof segment) continue;
    std::memcpy(&segment, &room[at], sizeof segment);
    // An adapter with no session free answers with a reset, which does as well.
    const std::uint32_t stamp = ntohl(segment.th_ack) - 1;
    if ((segment.th_flags & (TH_SYN | TH_RST)) == 0 || ntohs(segment.th_dport) != port_for(stamp))
      continue;
    if (const auto trip = Ping::trip_of(stamp, emptied_at_, now)) return trip;
  }
  return std::nullopt;
}

}  // namespace vplc::enip
