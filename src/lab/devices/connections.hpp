#pragma once

#include <sys/epoll.h>

#include <list>

#include "lab/devices/device.hpp"
#include "lab/devices/stamps.hpp"

namespace vplc::devices {

/// The TCP side of one thread's devices. Each listens at its own address.
class Connections {
 public:
  Connections();

  /// `device` must outlive this, or be removed. Throws std::system_error.
  void add(Device& device, Address address);
  /// Closes all its sockets. Not between `wait` and `send`.
  void remove(const Device& device);

  /// Returns when a socket has something, or at `deadline`. Gives a time until which `answer` will
  /// have seen all requests.
  Instant wait(Instant deadline);
  /// Has the devices answer those, in the order of their arrival. Gives the first one's, or kNever.
  Instant answer();
  /// Sends the answers.
  void send();
  /// How many it has accepted since the last call.
  std::uint64_t take_count() { return std::exchange(count_, 0); }

 private:
  struct Listener;
  struct Socket {
    os::Descriptor descriptor;
    Listener* listener = nullptr;
    Client client;
    Instant heard;
    Bytes received;
    Bytes reply;
    bool has_ended = false;
  };
  struct Listener {
    Device* device = nullptr;
    Socket own;
    std::list<Socket> accepted;
  };

  void watch(Socket& socket);
  void accept_at(Listener& listener);
  void read(Socket& socket);

  os::Descriptor poller_;
  std::uint64_t count_ = 0;
  os::CalendarOffset calendar_;
  std::list<Listener> listeners_;
  /// Never empty, since the kernel refuses that.
  std::vector<epoll_event> events_{1};
  std::size_t ready_ = 0;
  /// Those of the present round that have been read, and that have a new connection.
  std::vector<Socket*> readers_;
  std::vector<Listener*> called_;
};

}  // namespace vplc::devices
