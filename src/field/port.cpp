#include "field/port.hpp"

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace vplc::field {
namespace {

/// About a hundred frames, and within the limit that Linux sets by default.
constexpr int kBufferBytes = 128 << 10;
constexpr std::size_t kMostReplies = 2;

}  // namespace

Port::Port(Address address, std::size_t rig, std::size_t post)
    : rig_(rig), post_(post), socket_(address, {.offload = false, .buffer_bytes = kBufferBytes}) {}

bool Port::begin_turn(Instant now, Duration patience) {
  Instant began = turn_began_;
  if (now - began < patience || !turn_began_.compare_exchange_strong(began, now)) return false;
  ++users_;
  return true;
}

void Port::end_turn(Instant began) {
  --users_;
  turn_began_.compare_exchange_strong(began, Instant{});
}

bool Port::receive(Arrival& arrival) const {
  iovec data{arrival.buffer.data(), arrival.buffer.size()};
  // The stamp comes first, and nothing after it is wanted.
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{nullptr, 0, &data, 1, control.data(), control.size()};
  const ssize_t size = recvmsg(socket_.descriptor(), &message, 0);
  if (size < 0) return false;
  arrival.size = static_cast<std::size_t>(size);
  const cmsghdr* const first = CMSG_FIRSTHDR(&message);
  if (first == nullptr || first->cmsg_type != SCM_TIMESTAMPNS) {
    arrival.stamp = os::calendar_now();
    return true;
  }
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(first), sizeof stamp);
  arrival.stamp = std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec);
  return true;
}

std::size_t Port::send(std::span<const wire::Datagram> datagrams) const {
  VPLC_INVARIANT(datagrams.size() <= kMostReplies);
  std::array<sockaddr_in, kMostReplies> destinations;
  std::array<iovec, kMostReplies> data;
  std::array<mmsghdr, kMostReplies> headers;
  for (std::size_t i = 0; i < datagrams.size(); ++i) {
    destinations[i] = os::to_sockaddr(datagrams[i].destination);
    data[i] = {const_cast<std::uint8_t*>(datagrams[i].buffer.data()), datagrams[i].size};
    headers[i].msg_hdr = {&destinations[i], sizeof(sockaddr_in), &data[i], 1};
  }
  std::size_t sent = 0;
  // The kernel stops at a datagram that it cannot route. The other copy must still get its own.
  for (std::size_t next = 0; next < datagrams.size();) {
    const int taken = sendmmsg(socket_.descriptor(), &headers[next], datagrams.size() - next, 0);
    sent += std::max(taken, 0);
    next += std::max(taken, 1);
  }
  return sent;
}

}  // namespace vplc::field
