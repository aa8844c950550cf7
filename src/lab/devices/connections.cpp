#include "lab/devices/connections.hpp"

#include <netinet/tcp.h>

#include <algorithm>

namespace vplc::devices {
namespace {

/// One more pushes out the one that has been idle for longest, which may be a dead host's.
constexpr std::size_t kMostConnections = 8;
constexpr std::size_t kReadAtOnce = 1024;

}  // namespace

Connections::Connections() : poller_(os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll")) {}

void Connections::watch(Socket& socket) {
  epoll_event event{EPOLLIN, {.ptr = &socket}};
  os::checked(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, socket.descriptor.get(), &event), "epoll");
}

void Connections::add(Device& device, Address address) {
  const std::string what = "cannot play the device at " + format_address(address);
  Listener& listener = listeners_.emplace_back(Listener{&device});
  listener.own.listener = &listener;
  os::Descriptor& own = listener.own.descriptor;
  own = os::Descriptor(
      os::checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  set_option(own, SOL_SOCKET, SO_REUSEADDR);
  // Its connections inherit these two.
  set_option(own, SOL_SOCKET, SO_TIMESTAMPNS);
  set_option(own, IPPROTO_TCP, TCP_NODELAY);
  const sockaddr_in name = to_socket_name(address);
  os::checked(bind(own.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), what);
  os::checked(listen(own.get(), SOMAXCONN), what);
  watch(listener.own);
  events_.resize(std::max(events_.size(), listeners_.size() * (1 + kMostConnections)));
}

void Connections::remove(const Device& device) {
  listeners_.remove_if([&](const Listener& each) { return each.device == &device; });
}

Instant Connections::wait(Instant deadline) {
  const Instant before = os::now();
  const timespec limit = os::to_timespec(std::max(deadline - before, Duration()));
  const int count = epoll_pwait2(poller_.get(), events_.data(), static_cast<int>(events_.size()),
                                 &limit, nullptr);
  if (count < 0 && errno != EINTR) os::checked(count, "epoll");
  ready_ = std::max(count, 0);
  return count < 0 ? Instant::min() : count == 0 ? std::max(before, deadline) : before;
}

void Connections::read(Socket& socket) {
  std::array<std::uint8_t, kReadAtOnce> room;  // NOLINT(*-member-init): the kernel fills it.
  iovec piece{room.data(), room.size()};
  ControlRoom control{};
  msghdr message{nullptr, 0, &piece, 1, &control, sizeof control, 0};
  const ssize_t size = recvmsg(socket.descriptor.get(), &message, 0);
  socket.has_ended = size == 0 || (size < 0 && errno != EAGAIN);
  if (size < 0) message.msg_controllen = 0;
  socket.heard = arrival_of(message, calendar_, calendar_.refresh());
  socket.received.insert(socket.received.end(), room.begin(),
                         room.begin() + std::max<ssize_t>(size, 0));
}

Instant Connections::answer() {
  readers_.clear();
  called_.clear();
  for (const epoll_event& event : std::span(events_).first(ready_)) {
    Socket& socket = *static_cast<Socket*>(event.data.ptr);
    if (&socket == &socket.listener->own) {
      called_.push_back(socket.listener);
    } else {
      read(socket);
      readers_.push_back(&socket);
    }
  }
  std::ranges::sort(readers_, {}, &Socket::heard);
  for (Socket* socket : readers_) {
    Device& device = *socket->listener->device;
    while (!socket->has_ended) {
      const std::size_t size = device.size_of_request(socket->received);
      if (size == 0 || size > socket->received.size()) break;
      socket->has_ended = !device.answer(socket->client, ByteView(socket->received).first(size),
                                         socket->heard, os::now(), socket->reply);
      socket->received.erase(socket->received.begin(),
                             socket->received.begin() + static_cast<std::ptrdiff_t>(size));
    }
  }
  return readers_.empty() ? kNever : readers_.front()->heard;
}

void Connections::send() {
  for (Socket* socket : readers_) {
    Bytes& reply = socket->reply;
    // A client that leaves a whole buffer of answers unread is given up.
    const bool is_sent = reply.empty() || ::send(socket->descriptor.get(), reply.data(),
                                                 reply.size(), MSG_NOSIGNAL) == std::ssize(reply);
    reply.clear();
    if (is_sent && !socket->has_ended) continue;
    socket->listener->accepted.remove_if([&](const Socket& each) { return &each == socket; });
  }
  for (Listener* listener : called_) accept_at(*listener);
}

void Connections::accept_at(Listener& listener) {
  sockaddr_in peer{};
  socklen_t size = sizeof peer;
  os::Descriptor made(accept4(listener.own.descriptor.get(), reinterpret_cast<sockaddr*>(&peer),
                              &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!made && (errno == EMFILE || errno == ENFILE)) os::checked(-1, "a device's connection");
  if (!made) return;
  ++count_;
  std::list<Socket>& accepted = listener.accepted;
  if (accepted.size() == kMostConnections)
    accepted.erase(std::ranges::min_element(accepted, {}, &Socket::heard));
  watch(accepted.emplace_back(
      Socket{std::move(made), &listener, {ntohl(peer.sin_addr.s_addr)}, os::now()}));
}

}  // namespace vplc::devices
