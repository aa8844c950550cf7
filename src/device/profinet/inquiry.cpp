#include "device/profinet/inquiry.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>

#include <array>
#include <map>
#include <random>

#include "base/error.hpp"
#include "os/clock.hpp"

namespace vplc::profinet {
namespace {

constexpr std::uint16_t kEtherType = 0x8892;
constexpr Duration kUnitOfSpread = std::chrono::milliseconds(10);
/// For thousands of stations that answer at once.
constexpr int kBufferBytes = 8 << 20;

std::string names_of_ports() {
  std::vector<std::string> names;
  struct if_nameindex* const all = if_nameindex();
  for (const auto* each = all; each != nullptr && each->if_index != 0; ++each)
    names.emplace_back(each->if_name);
  if (all != nullptr) if_freenameindex(all);
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

Inquiry::Inquiry(const std::string& port) : port_(port), ticket_(std::random_device()()) {
  sockaddr_ll link{AF_PACKET, htons(kEtherType), static_cast<int>(if_nametoindex(port.c_str()))};
  if (link.sll_ifindex == 0)
    throw InputError(
        fmt::format("this machine has no port '{}'. It has {}", port, names_of_ports()));
  socket_ = os::Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket_ && errno == EPERM)
    throw std::runtime_error("PROFINET's frames need CAP_NET_RAW: run this with sudo");
  os::checked(socket_.get(), "socket");
  if (setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kBufferBytes, sizeof kBufferBytes) !=
      0)
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
  socklen_t size = sizeof link;
  os::checked(bind(socket_.get(), reinterpret_cast<sockaddr*>(&link), size), port);
  os::checked(getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&link), &size), port);
  if (link.sll_halen != 6) throw InputError(port + " is not an Ethernet port");
  for (const std::uint8_t byte : std::span(link.sll_addr).first(link.sll_halen))
    mac_ = mac_ << 8 | byte;
}

void Inquiry::ask(ByteView request, Duration patience, const std::function<bool(ByteView)>& hear) {
  os::checked(send(socket_.get(), request.data(), request.size(), 0), port_);
  std::array<std::uint8_t, 1518> frame{};
  for (const Instant end = os::now() + patience;;) {
    const Duration left = end - os::now();
    if (left <= Duration()) return;
    const ssize_t size = recv(socket_.get(), frame.data(), frame.size(), 0);
    if (size >= 0 && hear(ByteView(frame).first(size))) return;
    if (size >= 0) continue;
    if (errno != EAGAIN) os::checked(size, port_);
    pollfd wanted{socket_.get(), POLLIN};
    const timespec limit = os::to_timespec(left);
    ppoll(&wanted, 1, &limit, nullptr);
  }
}

std::vector<Identity> Inquiry::find_all(Duration patience) {
  std::map<std::uint64_t, Identity> found;
  // Twice, in case a frame is lost. An answer to the first still counts in the second half.
  const std::uint32_t first = ++ticket_;
  for (const std::uint32_t ticket : {first, ++ticket_}) {
    ask(identify(mac_, ticket, "", std::max<Duration>(patience / 4, kUnitOfSpread) / kUnitOfSpread),
        patience / 2, [&](ByteView frame) {
          const std::optional<Identity> station = read_identity(frame);
          if (station && (station->ticket == first || station->ticket == ticket))
            found[station->mac] = *station;
          return false;
        });
  }
  std::vector<Identity> stations;
  stations.reserve(found.size());
  for (auto& [mac, station] : found) stations.push_back(std::move(station));
  return stations;
}

void Inquiry::give_name(std::uint64_t station, std::string_view name, Duration patience) {
  std::optional<SetAnswer> result;
  ask(set_name(station, mac_, ++ticket_, name), patience, [&](ByteView frame) {
    const std::optional<SetAnswer> answer = read_set_answer(frame);
    if (answer && answer->ticket == ticket_ && answer->mac == station) result = answer;
    return result.has_value();
  });
  if (!result)
    throw std::runtime_error("the station did not confirm its name. List the stations again");
  if (!result->refusal.empty())
    throw std::runtime_error("the station did not take the name: " + result->refusal);
}

}  // namespace vplc::profinet
