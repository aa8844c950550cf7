// Connections whose handshake has yet to begin. The kernel's backlog is one queue, so each client
// would wait there for the handshakes of a machine that floods the port. Here addresses take turns,
// and a stop goes first.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "base/time.hpp"

namespace vplc::api {

class Lobby {
 public:
  struct Guest {
    int socket = -1;
    sockaddr_in peer{};
    /// See net::mark_as_urgent.
    bool is_urgent = false;
  };

  Lobby() = default;
  Lobby(const Lobby&) = delete;
  ~Lobby() { clear(); }

  /// Closes the sockets that have not been taken.
  void clear();
  /// It is full unless one address has half of it, which then gives way.
  [[nodiscard]] bool has_room() const;
  /// When `take` will have a guest.
  [[nodiscard]] Instant ready_at() const;
  void add(Guest guest, Instant now);
  /// The urgent ones, or else the oldest of the addresses whose turn it is. While those have a
  /// queue, they wait for a moment after each urgent one, so that its steps find the thread free.
  std::vector<Guest> take(std::size_t of_each, std::size_t in_all, Instant now);

 private:
  [[nodiscard]] std::uint32_t most_frequent() const;

  /// By address. None is empty.
  std::map<std::uint32_t, std::deque<Guest>> queues_;
  std::size_t size_ = 0;
  std::vector<Guest> urgent_;
  Instant paused_until_ = Instant::min();
  /// Urgent guests and their pauses are rationed, since anybody may claim to be one.
  Instant spent_until_ = Instant::min();
  std::uint32_t served_last_ = 0;
};

}  // namespace vplc::api
