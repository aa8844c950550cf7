#include "field/port.hpp"

#include <algorithm>
#include <cstring>

namespace vplc::field {
namespace {

/// About a hundred frames, and within the limit that Linux sets by default.
constexpr int kBufferBytes = 128 << 10;
/// A second thread that is stuck here waits for the socket's lock, as every further one would.
constexpr std::uint32_t kMostUsers = 2;

}  // namespace

Port::Port(Address address, std::size_t rig, std::size_t post, const Networks& networks)
    : rig_(rig),
      post_(post),
      socket_(address, {.offload = false, .buffer_bytes = kBufferBytes, .networks = networks}) {}

Port::Port(Address group, const Port& own) : Port(group, own.rig_, own.post_) {
  joined_at_ = own.socket_.address().ip;
  socket_.join_at(joined_at_);
}

void Port::join_again() const {
  if (is_for_group()) static_cast<void>(socket_.try_to_join_at(joined_at_));
}

bool Turnstile::begin_turn(Instant now, Duration patience) {
  Instant began = turn_began_;
  if (now - began < patience || users_ >= kMostUsers) return false;
  if (!turn_began_.compare_exchange_strong(began, now)) return false;
  ++users_;
  return true;
}

void Turnstile::end_turn(Instant began) {
  --users_;
  turn_began_.compare_exchange_strong(began, Instant{});
}

bool Port::receive(Arrival& arrival, os::CalendarOffset& calendar) const {
  return read(arrival, calendar, 0);
}

void Port::reply(const wire::Datagram& datagram) const {
  const sockaddr_in destination = net::to_sockaddr(datagram.destination);
  const Port* port = this;
  do {
    if (!port->is_for_group() && port->socket_.aim(datagram.destination) == datagram.destination) {
      sendto(port->socket_.descriptor(), datagram.buffer.data(), datagram.size, MSG_DONTROUTE,
             reinterpret_cast<const sockaddr*>(&destination), sizeof destination);
    }
    port = port->next_;
  } while (port != this);
}

bool Port::has_one_before(Instant time, os::CalendarOffset& calendar) const {
  Arrival first;
  return read(first, calendar, MSG_PEEK) && first.arrived < time;
}

bool Port::read(Arrival& arrival, os::CalendarOffset& calendar, int flags) const {
  iovec data{arrival.buffer.data(), arrival.buffer.size()};
  // The stamp comes first, and nothing after it is wanted.
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{nullptr, 0, &data, 1, control.data(), control.size()};
  const ssize_t size = recvmsg(socket_.descriptor(), &message, flags);
  if (size < 0) return false;
  arrival.size = static_cast<std::size_t>(size);
  arrival.port = this;
  arrival.arrived = arrival.taken = calendar.refresh();
  const cmsghdr* const first = CMSG_FIRSTHDR(&message);
  if (first == nullptr || first->cmsg_type != SCM_TIMESTAMPNS) return true;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(first), sizeof stamp);
  arrival.arrived = calendar.to_instant(
      std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec), arrival.taken);
  return true;
}

bool Inlet::receive(Arrival& arrival, os::CalendarOffset& /*calendar*/) const {
  const std::optional<net::xdp::Arrival> taken = channel_.take(arrival.buffer);
  if (!taken) return false;
  arrival.size = taken->bytes.size();
  arrival.port = &ports_.at(taken->label);
  arrival.taken = os::now();
  arrival.arrived = std::min(taken->arrived, arrival.taken);
  return true;
}

}  // namespace vplc::field
