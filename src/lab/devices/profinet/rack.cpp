#include "lab/devices/profinet/rack.hpp"

#include <ifaddrs.h>
#include <linux/filter.h>
#include <net/if.h>
#include <sys/epoll.h>

#include "base/error.hpp"

namespace vplc::devices::profinet {
namespace {

constexpr std::size_t kReceivedAtOnce = 64;
/// However slow their cycles, stations answer this soon.
constexpr Duration kLookEvery = std::chrono::milliseconds(4);
/// Of a MAC address that no vendor has.
constexpr std::uint8_t kFirstByte = 0x06;
/// Without the checksum.
constexpr std::size_t kShortestFrame = 60;

struct MacFields {
  std::uint8_t first;
  std::uint8_t rack;
  Big32 ip;
};

/// Lets through what is for that rack or for DCP's group.
void filter(const os::Descriptor& socket, std::uint8_t rack) {
  std::array<sock_filter, 5> code{{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, std::uint32_t{kFirstByte} << 8 | rack, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, Nameplate::kGroup[0] << 8 | Nameplate::kGroup[1], 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT16_MAX),
  }};
  const sock_fprog program{code.size(), code.data()};
  os::checked(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
              "filter");
}

}  // namespace

Ports::Ports(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (if_nametoindex(name.c_str()) == 0)
      throw InputError("this machine has no port '" + name + "'");
  }
  ifaddrs* first = nullptr;
  os::checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  bool is_shut_in = true;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    is_shut_in = is_shut_in && (each->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP;
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET ||
        std::ranges::count(names, each->ifa_name) == 0)
      continue;
    indices_[ntohl(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr)] =
        static_cast<int>(if_nametoindex(each->ifa_name));
  }
  if (is_shut_in || std::ranges::count(names, "lo") > 0)
    loopback_ = static_cast<int>(if_nametoindex("lo"));
}

int Ports::index_of(Address address) const {
  if (is_loopback(address)) return loopback_;
  const auto found = indices_.find(address.ip);
  return found == indices_.end() ? 0 : found->second;
}

Rack::Rack(std::uint8_t number)
    : number_(number),
      frames_(
          os::checked(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(kEtherType)),
                      "a socket for PROFINET's frames, which needs CAP_NET_RAW")),
      poller_(os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll")),
      slots_(kReceivedAtOnce),
      datagram_(UINT16_MAX) {
  filter(frames_, number);
  set_option(frames_, SOL_SOCKET, SO_TIMESTAMPNS);
  enlarge_buffers(frames_);
}

Station& Rack::add(Machine& machine, const DeviceMap& map, int port, Instant now) {
  if (ports_.insert(port).second) {
    const packet_mreq all{port, PACKET_MR_PROMISC};
    os::checked(setsockopt(frames_.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &all, sizeof all),
                "promiscuous mode");
  }
  const std::uint32_t ip = map.address.ip;
  os::Descriptor calls(
      os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  // On loopback, a host may have the port for all addresses.
  set_option(calls, SOL_SOCKET, SO_REUSEADDR);
  const sockaddr_in name = to_socket_name({ip, kRpcPort});
  os::checked(bind(calls.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "listening at " + format_address(Address{ip, kRpcPort}));
  epoll_event event{EPOLLIN, {.u32 = ip}};
  os::checked(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, calls.get(), &event), "epoll_ctl");
  const Plug plug{std::bit_cast<Mac>(MacFields{kFirstByte, number_, ip}), port, &outbox_};
  Station& station =
      members_.emplace(ip, Member{{machine, map, plug}, std::move(calls)}).first->second.station;
  turns_.add(station, now);
  return station;
}

void Rack::receive() {
  receive_frames();
  receive_datagrams();
}

void Rack::receive_frames() {
  messages_.resize(kReceivedAtOnce);
  for (std::size_t count = kReceivedAtOnce; count == kReceivedAtOnce;) {
    for (std::size_t i = 0; i < kReceivedAtOnce; ++i) {
      Slot& slot = slots_[i];
      slot.piece = {slot.bytes.data(), slot.bytes.size()};
      messages_[i] = {
          {&slot.link, sizeof slot.link, &slot.piece, 1, &slot.control, sizeof slot.control, 0}, 0};
    }
    count = std::max(recvmmsg(frames_.get(), messages_.data(), kReceivedAtOnce, 0, nullptr), 0);
    const Instant present = calendar_.refresh();
    for (std::size_t i = 0; i < count; ++i) {
      deliver(ByteView(slots_[i].bytes).first(messages_[i].msg_len), slots_[i].link.sll_ifindex,
              arrival_of(messages_[i].msg_hdr, calendar_, present));
    }
  }
}

void Rack::deliver(ByteView frame, int port, Instant arrived) {
  const auto give = [&](Station& station) {
    if (station.plug().port == port) station.hear_frame(frame, arrived);
  };
  ByteView head = frame;
  const auto to = take<MacFields>(head);
  if (!to) return;
  if (to->first != kFirstByte) {
    for (auto& [ip, member] : members_) give(member.station);
  } else if (const auto member = members_.find(to->ip); member != members_.end()) {
    give(member->second.station);
  }
}

void Rack::receive_datagrams() {
  std::array<epoll_event, kReceivedAtOnce> events{};
  const int count = std::max(epoll_wait(poller_.get(), events.data(), events.size(), 0), 0);
  for (const epoll_event& event : std::span(events).first(count)) {
    Member& member = members_.at(std::uint32_t{event.data.u32});
    for (std::size_t round = 0; round < kReceivedAtOnce; ++round) {
      sockaddr_in from{};
      socklen_t size = sizeof from;
      const ssize_t length = recvfrom(member.calls.get(), datagram_.data(), datagram_.size(), 0,
                                      reinterpret_cast<sockaddr*>(&from), &size);
      if (length < 0) break;
      member.station.hear_datagram({ntohl(from.sin_addr.s_addr), ntohs(from.sin_port)},
                                   ByteView(datagram_).first(length), os::now());
    }
  }
}

void Rack::produce(Instant heard_until, Instant now) {
  look_at_ = now + kLookEvery;
  while (Station* const station = turns_.next(now)) station->take_turn(heard_until, now);
}

void Rack::send() {
  const std::span<Outbox::Frame> frames = outbox_.take_frames();
  slots_.resize(std::max(slots_.size(), frames.size()));
  messages_.clear();
  for (Outbox::Frame& frame : frames) {
    frame.bytes.resize(std::max(frame.bytes.size(), kShortestFrame));
    Slot& slot = slots_[messages_.size()];
    slot.link = {.sll_family = AF_PACKET, .sll_ifindex = frame.port};
    slot.piece = {frame.bytes.data(), frame.bytes.size()};
    messages_.push_back({{&slot.link, sizeof slot.link, &slot.piece, 1, nullptr, 0, 0}, 0});
  }
  send_all(frames_, messages_);
  for (const auto& [from, to, bytes] : std::exchange(outbox_.datagrams, {})) {
    const sockaddr_in name = to_socket_name(to);
    sendto(members_.at(from).calls.get(), bytes.data(), bytes.size(), 0,
           reinterpret_cast<const sockaddr*>(&name), sizeof name);
  }
}

}  // namespace vplc::devices::profinet
