#include "device/perishable.hpp"

#include <sys/socket.h>

#include <array>
#include <utility>

#include "os/alarm.hpp"
#include "os/clock.hpp"

namespace vplc::device {
namespace {

constexpr std::size_t kMostDatagrams = 64;

}  // namespace

struct Perishable::OfThread {
  /// The kernel reads the lengths from here, and not from a register that was loaded earlier.
  std::array<iovec, kMostDatagrams> contents{};
  /// It stays set, since one lease serves many requests and setting a timer is dear.
  Instant armed = kNever;
  os::Alarm alarm{[this] { empty(); }};

  void empty() {
    for (iovec& content : contents) content.iov_len = 0;
  }
};

Perishable::OfThread& Perishable::of_this_thread() {
  thread_local OfThread state;
  return state;
}

Perishable::Perishable(std::span<const ByteView> batch, Instant deadline)
    : state_(of_this_thread()), count_(batch.size()) {
  // A signal of the old setting has come by the time that this returns.
  if (std::exchange(state_.armed, deadline) != deadline) state_.alarm.set(deadline);
  for (std::size_t each = 0; each < count_; ++each)
    state_.contents.at(each) = {const_cast<std::uint8_t*>(batch[each].data()), batch[each].size()};
  if (os::now() >= deadline) state_.empty();
}

void Perishable::rest() {
  OfThread& state = of_this_thread();
  if (std::exchange(state.armed, kNever) != kNever) state.alarm.set(kNever);
}

ssize_t Perishable::send(const os::Descriptor& socket) const {
  const msghdr message{.msg_iov = state_.contents.data(), .msg_iovlen = 1};
  return sendmsg(socket.get(), &message, MSG_NOSIGNAL);
}

std::uint64_t Perishable::send(const os::Descriptor& socket, const sockaddr_in* peers) const {
  std::array<mmsghdr, kMostDatagrams> messages;
  for (std::size_t each = 0; each < count_; ++each) {
    messages[each] = {{.msg_iov = &state_.contents[each], .msg_iovlen = 1}};
    if (peers == nullptr) continue;
    messages[each].msg_hdr.msg_name = const_cast<sockaddr_in*>(&peers[each]);
    messages[each].msg_hdr.msg_namelen = sizeof *peers;
  }
  // It stops at one that fails, which is left out.
  for (std::size_t next = 0; next < count_; ++next)
    next += std::max(sendmmsg(socket.get(), &messages[next], count_ - next, 0), 0);
  std::uint64_t sent = 0;
  for (std::size_t each = 0; each < count_; ++each)
    sent |= std::uint64_t{messages[each].msg_len > 0 ? 1U : 0U} << each;
  return sent;
}

}  // namespace vplc::device
