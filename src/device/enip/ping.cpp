#include "device/enip/ping.hpp"

#include <netinet/ip_icmp.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/random.hpp"
#include "device/enip/messages.hpp"
#include "device/sockets.hpp"
#include "os/clock.hpp"

namespace vplc::enip {
namespace {

constexpr int kMostAtOnce = 16;

struct Echo {
  std::uint8_t type = ICMP_ECHO;
  std::uint8_t code = 0;
  std::uint16_t checksum = 0;
  /// Its id and number.
  std::uint32_t name = 0;
  std::uint64_t mark = 0;
  Instant sent_at;
};

auto words_of(const Echo& echo) {
  return std::bit_cast<std::array<std::uint16_t, sizeof echo / 2>>(echo);
}

}  // namespace

std::uint32_t Ping::stamp(Instant now) {
  return static_cast<std::uint32_t>(now.time_since_epoch() / std::chrono::microseconds(1));
}

std::optional<Ping::Trip> Ping::trip_of(std::uint32_t stamp, Instant after, Instant now) {
  const Duration trip = std::chrono::microseconds(Ping::stamp(now) - stamp);
  if (trip > std::chrono::minutes(1)) return std::nullopt;
  return Trip{std::max(after, now - trip) - (now - trip), trip};
}

std::uint16_t Ping::checksum_of(std::span<const std::uint16_t> words) {
  std::uint32_t sum = 0;
  for (const std::uint16_t word : words) sum += word;
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16U);
  return static_cast<std::uint16_t>(~sum);
}

Ping::Ping(std::uint32_t ip)
    : socket_(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP)),
      mark_(Random((os::now() - Instant()).count()).next()) {
  device::set_option(socket_, IPPROTO_IP, IP_TOS, kScheduledTraffic);
  if (device::connect_to(socket_, {ip, 0}) != 0) socket_ = {};
}

void Ping::send(Instant now) const {
  Echo echo{.name = static_cast<std::uint32_t>(mark_), .mark = mark_, .sent_at = now};
  echo.checksum = checksum_of(words_of(echo));
  ::send(socket_.get(), &echo, sizeof echo, 0);
}

std::optional<Ping::Trip> Ping::receive(Instant now) {
  for (int count = 0; socket_ && count < kMostAtOnce; ++count) {
    std::array<std::uint8_t, MAX_IPOPTLEN + sizeof(iphdr) + sizeof(Echo)> room{};
    const std::optional<device::Arrival> arrival = device::receive_from(socket_, room);
    if (!arrival) {
      if (errno == EAGAIN) emptied_at_ = now;
      break;
    }
    if (arrival->bytes.size() < sizeof(iphdr) + sizeof(Echo)) continue;
    Echo echo;
    std::memcpy(&echo, arrival->bytes.last(sizeof echo).data(), sizeof echo);
    if (echo.type == ICMP_ECHOREPLY && echo.mark == mark_ && checksum_of(words_of(echo)) == 0 &&
        echo.sent_at >= Instant() && echo.sent_at <= now) {
      return Trip{std::max(emptied_at_, echo.sent_at) - echo.sent_at, now - echo.sent_at};
    }
  }
  return std::nullopt;
}

}  // namespace vplc::enip
