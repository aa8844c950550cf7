#include "device/profinet/port.hpp"

#include <fmt/core.h>
#include <linux/filter.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include "device/profinet/dcp.hpp"
#include "device/profinet/octets.hpp"
#include "device/sockets.hpp"
#include "net/link_socket.hpp"
#include "net/route.hpp"
#include "os/clock.hpp"

namespace vplc::profinet {
namespace {

constexpr int kReceiveBuffer = 1 << 20;
constexpr int kLoopbackIndex = 1;

void join(int socket, int interface, std::uint64_t mac) {
  packet_mreq address{interface, PACKET_MR_UNICAST, ETH_ALEN};
  std::ranges::copy(joined(Mac{mac}), address.mr_address);
  os::checked(setsockopt(socket, SOL_PACKET, PACKET_ADD_MEMBERSHIP, &address, sizeof address),
              "a second MAC address");
  net::bind_to_link(socket, kEtherType, interface, "PROFINET");
}

os::Descriptor open_socket(int interface, std::uint64_t mac) {
  // With a protocol here, `bind` would wait for the kernel to unhook it.
  os::Descriptor socket(os::checked(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                    "a socket for PROFINET, which needs CAP_NET_RAW"));
  std::array<sock_filter, 6> only_own{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 2),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<U32>(mac), 0, 3),
       BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<U32>(mac >> 32U), 0, 1),
       BPF_STMT(BPF_RET | BPF_K, UINT16_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
  device::set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                     sock_fprog{only_own.size(), only_own.data()});
  join(socket.get(), interface, mac);
  return socket;
}

std::uint32_t key_of(std::uint64_t mac) {
  return static_cast<std::uint32_t>(mac);
}

}  // namespace

Port::Port(int interface, std::uint64_t mac, bool is_filtered)
    : mac_(mac),
      table_(
          device::frames_over_ethernet(open_socket(interface, mac)), key_of,
          [this](const device::Frame& frame, Instant now) { return take_stray(frame, now); },
          Instant::min()),
      last_ticket_((os::now() - Instant()).count()) {
  if (is_filtered) frames().note_filter();
  make_room(0);
}

void Port::stay_on(int interface) const {
  if (net::link_of(frames().descriptor()) != interface)
    join(frames().descriptor(), interface, mac_);
}

// Frames that come while nobody reads would only have to be thrown away in a takeover.
void Port::make_room(int bytes) const {
  if (setsockopt(frames().descriptor(), SOL_SOCKET, SO_RCVBUFFORCE, &bytes, sizeof bytes) != 0)
    setsockopt(frames().descriptor(), SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
}

bool Port::take_stray(const device::Frame& frame, Instant now) const {
  Reader dcp{open_frame(frame.bytes).content};
  dcp.u16();
  const auto seeker = tickets_.find(dcp.u32());
  return seeker != tickets_.end() && seeker->second->on_frame(frame, now, now);
}

std::uint64_t Port::read(device::Waits& waits, bool insists, Instant now) {
  return waits.take(frames().descriptor()) || insists ? table_.read(now) : 0;
}

void Port::send(ByteView frame, Instant lease) const {
  const device::Frame only{.bytes = frame};
  if (os::now() < lease) frames().send({&only, 1}, lease);
}

void Port::announce(Instant lease, Instant now, Instant unless_since) {
  if (announced_at_ > unless_since) return;
  announced_at_ = now;
  // No station has that name, so none answers.
  send(identify(mac_, 0, fmt::format("vplc-{:012x}", mac_)), lease);
}

Port::User::User(Port& port, device::Row& row, Instant now) : port_(port), row_(row) {
  if (port.users_++ > 0) return;
  port.table_.discard(now);
  port.make_room(kReceiveBuffer);
}

Port::User::~User() {
  port_.table_.remove(row_);
  port_.tickets_.erase(ticket_);
  if (--port_.users_ == 0) port_.make_room(0);
}

void Port::User::listen_to(std::uint64_t station) const {
  port_.table_.remove(row_);
  port_.table_.add(key_of(station), row_);
}

std::uint32_t Port::User::new_ticket() {
  port_.tickets_.erase(ticket_);
  ticket_ = port_.last_ticket_ = std::max(port_.last_ticket_ + 1, 1U);
  port_.tickets_[ticket_] = &row_;
  return ticket_;
}

const Way& Ports::towards(std::uint32_t station, std::uint64_t mac) {
  ways_.erase({station, mac});
  const std::optional<net::Route> route = is_loopback({station})
                                              ? net::Route{kLoopbackIndex, "lo", station}
                                              : net::route_to(filters.kernel(), station);
  if (!route || route->next_hop != station) {
    throw std::runtime_error(
        "no port of this machine has another address in its network, and PROFINET passes no "
        "router");
  }
  const std::optional<std::string> obstacle = filters.guard(station);
  if (obstacle && !obstacle->empty()) throw std::runtime_error(*obstacle);
  const int index = route->interface_index;
  Port& port = ports_.try_emplace({index, mac}, index, mac, obstacle.has_value()).first->second;
  port.stay_on(index);
  return ways_[{station, mac}] = {&port, route->interface};
}

const Way& Ports::last_towards(std::uint32_t station, std::uint64_t mac) {
  const auto found = ways_.find({station, mac});
  return found != ways_.end() && filters.lapse(station)->empty() ? found->second
                                                                 : towards(station, mac);
}

std::uint32_t mask_towards(std::uint32_t station, const std::string& interface) {
  const os::Descriptor socket = device::udp_socket();
  // Of the interface's addresses, the kernel picks the one that is named.
  ifreq request{};
  interface.copy(request.ifr_name, sizeof request.ifr_name - 1);
  sockaddr_in name = device::name_of({device::own_ip_towards(station), 0});
  std::memcpy(&request.ifr_addr, &name, sizeof name);
  os::checked(ioctl(socket.get(), SIOCGIFNETMASK, &request), "netmask");
  std::memcpy(&name, &request.ifr_netmask, sizeof name);
  return ntohl(name.sin_addr.s_addr);
}

}  // namespace vplc::profinet
