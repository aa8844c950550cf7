// Connections whose handshake has yet to begin. The kernel's backlog is one queue, so each client
// would wait there for the handshakes of a machine that floods the port. Here addresses take turns.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

namespace vplc::api {

class Lobby {
 public:
  struct Guest {
    int socket = -1;
    sockaddr_in peer{};
  };

  Lobby() = default;
  Lobby(const Lobby&) = delete;
  ~Lobby() { clear(); }

  /// Closes the sockets that have not been taken.
  void clear();
  /// It is full unless one address has half of it, which then gives way.
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool empty() const { return size_ == 0; }
  void add(Guest guest);
  /// The oldest of the addresses whose turn it is.
  std::vector<Guest> take(std::size_t of_each, std::size_t in_all);

 private:
  [[nodiscard]] std::uint32_t most_frequent() const;

  /// By address. None is empty.
  std::map<std::uint32_t, std::deque<Guest>> queues_;
  std::size_t size_ = 0;
  std::uint32_t served_last_ = 0;
};

}  // namespace vplc::api
