#include "net/udp_socket.hpp"

#include <fmt/core.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "net/profinet_port.hpp"

namespace vplc::net {
namespace {

/// As many full datagrams as fit the 65,507 bytes of one send.
constexpr std::size_t kMaxRunSent = 44;

struct Marking {
  std::uint8_t type_of_service;
  int priority;
};
/// 6 is the highest priority that needs no rights. Linux's pfifo_fast sends it ahead of 4.
constexpr Marking kUrgent{IPTOS_DSCP_EF, 6};
constexpr Marking kPrompt{IPTOS_DSCP_AF41, 4};

int new_socket() {
  return socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

bool set_option(int socket, int level, int name, int value) {
  return setsockopt(socket, level, name, &value, sizeof value) == 0;
}

void size_buffer(int socket, int name, int forced_name, int bytes) {
  if (!set_option(socket, SOL_SOCKET, forced_name, bytes))
    set_option(socket, SOL_SOCKET, name, bytes);
}

int buffer_size(int socket, int name) {
  int doubled = 0;  // The kernel adds as much again for its bookkeeping.
  socklen_t size = sizeof doubled;
  getsockopt(socket, SOL_SOCKET, name, &doubled, &size);
  return doubled / 2;
}

Address to_address(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

template <typename Value>
Value value_of(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

/// How many leading datagrams the kernel can cut from one piece: they have one destination and
/// one size, but for the last, which may be shorter.
std::size_t run_length(std::span<const wire::Datagram> datagrams) {
  const wire::Datagram& first = datagrams.front();
  // A multicast would be cut up anew for each socket on this machine.
  if (is_multicast(first.destination)) return 1;
  std::size_t length = 1;
  while (length < std::min(datagrams.size(), kMaxRunSent) &&
         datagrams[length].destination == first.destination &&
         datagrams[length].size <= first.size && datagrams[length - 1].size == first.size) {
    ++length;
  }
  return length;
}

}  // namespace

bool UdpSocket::transmit(int socket, std::span<const wire::Datagram> run) const {
  const wire::Datagram& first = run.front();
  sockaddr_in destination = to_sockaddr(aim(first.destination));
  // Multicast leaves by the card that has the socket's address, and passes no router.
  // While a card is down, its datagrams must not leave by the default route.
  const int flags = options_.networks.index_of(first.destination.ip) ? MSG_DONTROUTE : 0;
  // A call for each costs less than a batch of sendmmsg (journal/transport.md).
  if (run.size() == 1) {
    return sendto(socket, first.buffer.data(), first.size, flags,
                  reinterpret_cast<const sockaddr*>(&destination), sizeof destination) >= 0;
  }
  std::array<iovec, kMaxRunSent> pieces;
  for (std::size_t i = 0; i < run.size(); ++i) {
    pieces[i] = {const_cast<std::uint8_t*>(run[i].buffer.data()), run[i].size};
  }
  const auto size = static_cast<std::uint16_t>(first.size);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof size)> room{};
  const msghdr message{&destination, sizeof destination, pieces.data(),
                       run.size(),   room.data(),        room.size()};
  cmsghdr* const control = CMSG_FIRSTHDR(&message);
  control->cmsg_len = CMSG_LEN(sizeof size);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(control), &size, sizeof size);
  return sendmsg(socket, &message, flags) >= 0;
}

void UdpSocket::reply(const wire::Datagram& datagram) {
  if (!transmit(descriptor(), {&datagram, 1})) return send({&datagram, 1});
  ++counters_.sent;
}

int bind_to(int socket, Address address) {
  const sockaddr_in wanted = to_sockaddr(address);
  return bind(socket, reinterpret_cast<const sockaddr*>(&wanted), sizeof wanted);
}

void allow_for_missing_card(int socket, const Networks& networks, Address address) {
  const std::optional<Address> twin = networks.twin({address.ip, 0});
  if (twin && bind_to(os::Descriptor(new_socket()).get(), *twin) == 0)
    set_option(socket, IPPROTO_IP, IP_FREEBIND, 1);
}

sockaddr_in to_sockaddr(Address address) {
  return {AF_INET, htons(address.port), {htonl(address.ip)}};
}

ReceiveBuffer::ReceiveBuffer()
    : slots_(std::make_unique_for_overwrite<std::array<Slot, kSlots>>()),
      received_(kMostDatagrams) {
  for (std::size_t slot = 0; slot < kSlots; ++slot) prepare(slot);
}

void ReceiveBuffer::prefault() {
  for (Slot& slot : *slots_) slot.bytes.fill(0);
}

void ReceiveBuffer::prepare(std::size_t slot) {
  Slot& room = (*slots_)[slot];
  room.data = {room.bytes.data(), room.bytes.size()};
  headers_[slot].msg_hdr = {&room.source,        sizeof room.source, &room.data, 1,
                            room.control.data(), room.control.size()};
}

UdpSocket::UdpSocket(Address address, const SocketOptions& options)
    : options_(options), descriptor_(os::checked(new_socket(), "UDP socket")), address_(address) {
  const int socket = descriptor();
  size_buffer(socket, SO_RCVBUF, SO_RCVBUFFORCE, options.buffer_bytes);
  prepare_to_send(socket);
  for (const auto& [name, limit] : {std::pair(SO_RCVBUF, "rmem_max"), {SO_SNDBUF, "wmem_max"}}) {
    if (buffer_size(socket, name) >= options.buffer_bytes) continue;
    shortfalls_.push_back(
        fmt::format("socket buffers: raise net.core.{} to {}", limit, options.buffer_bytes));
  }
  set_option(socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  if (!set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1)) {
    shortfalls_.emplace_back("arrival times from the kernel: it lacks SO_TIMESTAMPNS");
  }
  segment_ = options.offload && set_option(socket, SOL_UDP, UDP_SEGMENT, 0) &&
             set_option(socket, SOL_UDP, UDP_GRO, 1);
  if (options.offload && !segment_) shortfalls_.emplace_back("UDP offload: it needs Linux 5.0");

  if (is_multicast(address)) {
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(socket, IPPROTO_IP, IP_MULTICAST_ALL, 0);
  }
  const std::string what = "cannot listen on UDP " + format_address(address);
  const os::Descriptor reserved =
      address.port == 0 ? reserve_profinet_port(address.ip) : os::Descriptor();
  os::checked(bind_to(socket, address), what);
  sockaddr_in bound{};
  socklen_t size = sizeof bound;
  os::checked(getsockname(socket, reinterpret_cast<sockaddr*>(&bound), &size), what);
  address_ = to_address(bound);
  if (options.send_apart) os::checked(renew_sender() ? 0 : -1, what);
}

bool UdpSocket::try_to_join_at(std::uint32_t ip) const {
  const ip_mreq request{{htonl(address_.ip)}, {htonl(ip)}};
  return setsockopt(descriptor(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request) == 0;
}

void UdpSocket::join_at(std::uint32_t ip) {
  if (try_to_join_at(ip)) return;
  shortfalls_.push_back("a multicast group: " + std::generic_category().message(errno));
}

void UdpSocket::prepare_to_send(int socket) const {
  size_buffer(socket, SO_SNDBUF, SO_SNDBUFFORCE, options_.buffer_bytes);
  allow_for_missing_card(socket, options_.networks, address_);
  const Marking marking = options_.urgent ? kUrgent : kPrompt;
  // In this order, since the first also sets the second.
  set_option(socket, IPPROTO_IP, IP_TOS, marking.type_of_service);
  set_option(socket, SOL_SOCKET, SO_PRIORITY, marking.priority);
  // Loopback never fragments. Saying so spares each send a packet id from a counter that all share.
  if (is_loopback(address_)) set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
}

std::uint8_t UdpSocket::type_of_service() const {
  return (options_.urgent ? kUrgent : kPrompt).type_of_service;
}

bool UdpSocket::renew_sender() {
  // Closed first, so that the table of descriptors need not grow, which takes milliseconds. What
  // the old socket has queued still leaves.
  sender_ = {};
  os::Descriptor fresh(new_socket());
  if (!fresh) return false;
  prepare_to_send(fresh.get());
  if (bind_to(fresh.get(), {address_.ip, 0}) != 0) return false;
  sockaddr_in bound{};
  socklen_t size = sizeof bound;
  getsockname(fresh.get(), reinterpret_cast<sockaddr*>(&bound), &size);
  // While `fresh` lives, the next gets another port. A reservation would cost each call a socket.
  if (to_address(bound).port == kProfinetPort) return renew_sender();
  sender_ = std::move(fresh);
  return true;
}

std::span<const Received> UdpSocket::receive(ReceiveBuffer& buffer) {
  const Instant before = os::now();
  const int count =
      recvmmsg(descriptor(), buffer.headers_.data(), ReceiveBuffer::kSlots, 0, nullptr);
  buffer.received_.clear();
  const Instant present = count > 0 ? buffer.calendar_.refresh() : before;
  for (int slot = 0; slot < count; ++slot) {
    unpack(buffer.headers_[slot], present, buffer);
    buffer.prepare(slot);
  }
  drained_ = count < static_cast<int>(ReceiveBuffer::kSlots);
  if (drained_) earliest_ = std::max(earliest_, before);
  counters_.received += buffer.received_.size();
  return buffer.received_;
}

void UdpSocket::unpack(mmsghdr& header, Instant present, ReceiveBuffer& buffer) {
  msghdr& message = header.msg_hdr;
  Instant arrived = present;
  std::size_t step = header.msg_len;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      step = value_of<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto stamp = value_of<timespec>(control);
      arrived = buffer.calendar_.to_instant(
          std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec), present);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
      const auto total = value_of<std::uint32_t>(control);
      if (std::exchange(counters_.overflows, total) != total) counters_.last_overflow = present;
    }
  }
  earliest_ = std::clamp(arrived, earliest_, present);
  const Address source = to_address(*static_cast<const sockaddr_in*>(message.msg_name));
  ByteView rest(static_cast<const std::uint8_t*>(message.msg_iov->iov_base), header.msg_len);
  for (std::size_t taken = 0; taken < ReceiveBuffer::kLongestRun; ++taken) {
    const std::size_t size = std::min(step, rest.size());
    buffer.received_.push_back({rest.first(size), source, earliest_});
    rest = rest.subspan(size);
    if (rest.empty()) break;
  }
}

void UdpSocket::send(std::span<const wire::Datagram> datagrams) {
  while (!datagrams.empty()) {
    datagrams = datagrams.subspan(send_run(datagrams.first(segment_ ? run_length(datagrams) : 1)));
  }
}

std::size_t UdpSocket::send_run(std::span<const wire::Datagram> run) {
  if (offer(run)) return run.size();
  // If one datagram passes, this route cannot segment: it has no checksum offload, or a small
  // MTU. If not, the destination is at fault, and the others keep the offload.
  if (run.size() > 1 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE) &&
      offer(run.first(1))) {
    segment_ = false;
    return 1;
  }
  counters_.send_errors += run.size();
  counters_.last_send_error = os::now();
  return run.size();
}

bool UdpSocket::offer(std::span<const wire::Datagram> run) {
  const bool taken = transmit(sender_ ? sender_.get() : descriptor(), run) ||
                     (errno == EAGAIN && renew_sender() && transmit(sender_.get(), run));
  if (taken) counters_.sent += run.size();
  return taken;
}

}  // namespace vplc::net
